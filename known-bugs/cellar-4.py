"""A leader whose bundle names an archive that was given up confirms spends against it."""

import time

from ark import CONTROL, Bank, bucket, main, need, say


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
    old, new = bucket(), bucket()
    bank = Bank(old.plan("old", "at_risk = 0")).create()
    bank.kill(*bank.nodes("c-"))
    bank.spend(1)
    old.is_down = True
    bank.archive = new.plan("new", "at_risk = 0")
    bank.write_plan()
    bank.must("bundles", "--without", "archive", show=True)
    bank.copy("a-", "b-")
    bank.run("apply", meanwhile=lambda: bank.copy("a-", "b-"))
    bank.spend(1)
    second = bank.back_up()
    old.is_down = False
    if CONTROL:
        bank.copy()
    bank.start()
    say("the old bucket and machine c are back")
    time.sleep(4)
    make_lead(bank, "c")
    coins = bank.try_to_spend(10)
    time.sleep(5)
    say("the leader is on", bank.leader())
    bank.is_green()
    bank.lose()
    return second.restore() and second.spend_again(coins)


main(scenario)
