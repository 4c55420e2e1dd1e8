"""A move to a share that the leader has not mounted ends well after a change of leader, and leaves two archives."""

import glob
import subprocess
import time

from ark import CONTROL, ROOT, STARTED, TALLOW, Bank, bucket, folder, main, mounted, need, say, within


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
    share, point, s3 = folder("share"), folder("mnt"), bucket()
    bank = Bank(s3.plan("old", "at_risk = 0"))
    bank.prefix = {it: mounted(share, point) for it in ["a", "b", "operator"] + ["c"] * CONTROL}
    bank.create()
    make_lead(bank, "c")
    bank.archive = f'url = "file://{point}"\nat_risk = 0'
    bank.write_plan()
    apply = subprocess.Popen([*bank.prefix["operator"], TALLOW, "apply", "--dir", bank.dir])
    STARTED.append(apply)
    # The store of zone c stands for a machine of its own, which has the share.
    bank.kill("c-store")
    own, bank.prefix = bank.prefix, {"c": mounted(share, point)}
    bank.start("c-store")
    bank.prefix = own
    need(within(30, lambda: bank.copy() or glob.glob(f"{ROOT}/*/*/log/*/*/002")), "no new log")
    time.sleep(2)
    make_lead(bank, "ab")
    need(within(60, lambda: apply.poll() is not None) and apply.poll() == 0, "apply did not end well")
    say("apply exited with 0")
    second = bank.back_up()
    second.prefix = {it: mounted(share, point) for it in ("a", "b", "c", "operator")}
    make_lead(bank, "c")
    coins = bank.try_to_spend(10)
    time.sleep(12)
    bank.is_green()
    bank.run("verify-archive")
    bank.lose()
    return second.restore() and second.spend_again(coins)


main(scenario)
