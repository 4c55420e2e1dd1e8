"""A machine that was down while archiving was stopped puts the archive back in the log."""

import glob
import os
import re
import time

from ark import CONTROL, Bank, bucket, main, need, say, within


def make_lead(bank, wanted):
    """Restarts leaders until one of these machines leads."""
    for _ in range(12):
        if (leader := bank.leader()) in wanted:
            return say("the leader is on machine", leader)
        bank.kill(f"{leader}-sequencer")
        bank.leader()
        bank.start(f"{leader}-sequencer")
        time.sleep(2)
    need(False, "the lead did not move")


def scenario():
    s3 = bucket()
    bank = Bank(s3.plan("old")).create()
    bank.kill(*bank.nodes("c-"))
    bank.spend(1)
    add = bank.copy

    def copy(*parts):
        """As `rsync --delete` does."""
        add(*parts)
        for path in glob.glob(f"{bank.root}/etc/*/*/*"):
            if (not parts or path.split("/")[-2][:2] in parts) and not os.path.exists(
                path.replace(f"{bank.root}/etc", f"{bank.dir}/machines")
            ):
                os.remove(path)

    bank.copy = copy
    bank.archive, bank.settings = "", 'archive = "none"'
    bank.write_plan()
    bank.must("apply", show=True, meanwhile=lambda: bank.copy("a-", "b-"))
    if CONTROL:
        bank.copy()
    before = s3.last()
    bank.start()
    time.sleep(3)
    bank.leader = lambda: within(20, lambda: re.search(r"led by (\w)-", bank.run("status", show=False)[1]))[1]
    make_lead(bank, "c")
    bank.spend(2)
    time.sleep(2)
    make_lead(bank, "ab")
    say(s3.last() - before, "more objects in the archive that was left")
    bank.copy()
    time.sleep(5)
    say("every machine now has the applied bundles")
    bank.is_green()
    return "lacks the archive that the bank has" in str(bank.status()[1].get("alarms"))


main(scenario)
