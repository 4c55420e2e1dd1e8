"""A named operator ends a hold with `recover --disks-are-current`, and `changes` is read."""

import json
import shutil

from relic import CONTROL, Bank, copy_tree, folder, main, need


def hire(bank, name):
    """Gives a new operator bank.toml and operator/, as `operators add` says."""
    bank.must("operators", "add", name)
    copy_tree(f"{bank.dir}/operators/{name}/operator", f"{folder(name)}/operator")
    shutil.copy(f"{bank.dir}/bank.toml", folder(name))
    return folder(name)


def scenario():
    bank = Bank().create()
    ann = hire(bank, "ann")
    if CONTROL:
        bank.must("pause", "payouts", place=ann)
    else:
        bank.stop(reboot=True)
        bank.start()
        need(bank.run("status", "--wait", "6s", show=False)[0] == 1, "the bank is not held")
        bank.must("recover", "--disks-are-current", place=ann, show=True)
    changes = [json.loads(it) for it in bank.must("changes", "--json", show=True).splitlines() if it.startswith("{")]
    return all(it["operator"] != "ann" for it in changes)


main(scenario)
