"""During a move, a leader with the old bundle confirms spends that the new archive says cannot exist."""

import subprocess
import time

from ark import CONTROL, STARTED, TALLOW, Bank, bucket, main, need, say, within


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
    bank = Bank(s3.plan("old", "at_risk = 0")).create()
    first = bank.leader()
    bank.archive = s3.plan("new", "at_risk = 0")
    bank.write_plan()
    apply = subprocess.Popen([TALLOW, "apply", "--dir", bank.dir])
    STARTED.append(apply)
    parts = [] if CONTROL else [f"{first}-"]
    need(
        within(30, lambda: bank.copy(*parts) or len([it for it in s3.names("/log/") if it.startswith("new/")]) > 1),
        "no new log",
    )
    say("machines/ has reached", parts or "all")
    bank.spend(2)
    time.sleep(2)
    make_lead(bank, set("abc") - {first})
    coins = bank.try_to_spend(10)
    bank.is_green()
    second = bank.back_up()
    bank.lose()
    apply.kill()
    bank.run("verify-archive")
    return second.restore() and second.spend_again(coins)


main(scenario)
