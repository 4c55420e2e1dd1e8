"""An apply from a second folder undoes the limit that the first has applied, without --overwrite."""

import shutil
import sys
import time

from shift import CONTROL, Bank, main, need, say


def play():
    bank = Bank().create()
    _keyset, other = bank.keyset(), bank.home / "other"
    shutil.copytree(bank.dir, other)
    base = (bank.dir / "bank.toml").read_text()

    def plan(limit):
        return base + f"[limits]\nissue = {limit}\n"

    if "--recovered" in sys.argv:  # Both folders have applied the plan. Then a recovery begins a new generation.
        for folder in bank.dir, other:
            (folder / "bank.toml").write_text(plan(1000000))
            bank.must("apply", folder=folder)
        bank.stop("a-sequencer", "b-sequencer")
        for zone in "ab":
            shutil.rmtree(bank.home / zone / "data" / f"{zone}-sequencer")
            shutil.rmtree(bank.markers / f"{zone}-sequencer")
        bank.start("a-sequencer", "b-sequencer")
        time.sleep(3)
        say(bank.must("recover", "--accept-loss", 0))
        bank.must("status", "--wait", "40s")
    else:  # The other folder is sent the plan that was applied, and checks it.
        for folder in bank.dir, other:
            (folder / "bank.toml").write_text(plan(1000000))
        bank.must("apply")
        say(bank.must("apply", "--dry-run", folder=other))
    if CONTROL:
        bank.must("apply", folder=other)
    (bank.dir / "bank.toml").write_text(plan(100))
    say(bank.must("apply"))
    need(bank.run("issue", 5000, seconds=8)[0] != 0, "the limit does not hold")
    (other / "bank.toml").write_text(plan(1000000).replace("[bank]\n", '[bank]\nnotice = "Closed on Monday"\n'))
    status, text = bank.run("apply", folder=other)
    say("the other folder's apply:", status, text)
    if status == 0 and bank.run("issue", 5000, folder=other, seconds=20)[0] == 0:
        return "the limit of 100 was undone, and 5000 was issued"


main(play)
