"""A bank is restored at new addresses by the manual's steps. Later one store loses its disk, or (--add) stores are added."""

import os
import sys

from relic import CONTROL, Bank, bucket, main, need, say


def follow(bank):
    """Copies machines/, and starts each node that has a bundle."""
    bank.copy()
    for name in bank.nodes():
        if os.path.exists(f"{bank.root}/etc/{name.split('-')[0]}/{name}/node.json"):
            if name in bank.running and bank.running[name].poll() is not None:
                del bank.running[name]
            bank.start(name)


def scenario():
    bank = Bank(bucket().plan(more="at_risk = 0")).create()
    bank.coins(4)
    second = bank.back_up()
    bank.wipe()
    if CONTROL:
        second.ports = bank.ports
    second.prepare()
    second.must("recover", "--accept-loss", 0)
    need(second.apply(show=False)[0] == 0, "apply failed")
    second.must("status", "--wait", "40s")
    if "--add" in sys.argv:
        second.roles.append("store2")
        second.write_plan()
        return second.run("apply", "--patience", "30s", meanwhile=lambda: follow(second))[0] != 0
    second.wipe("c-store")
    second.start()
    code = second.run("status", "--wait", "45s")[0]
    say("the old region's ports:", bank.ports, "\n" + second.log("c-store")[-900:])
    return code != 0


main(scenario)
