"""Two forks are pooled. The one that leads has replaced the treasury's key, and admin/ has followed the other."""

import time

from relic import CONTROL, ROOT, Bank, copy_tree, main, say


def scenario():
    bank, other = Bank().create(), f"{ROOT}/other"
    (coin,) = bank.coins(1, 4096)
    bank.snapshot("backups")
    copy_tree(bank.dir, other)
    bank.must("rotate", "treasury", show=True)
    bank.spend(coin)
    time.sleep(2.5)
    old = bank.snapshot("replaced")
    bank.stop(reboot=True)
    bank.put_back("backups")
    bank.start()
    bank.must("recover", "--disks-are-current", place=other)
    time.sleep(8)
    for word in ("pause", "resume") * (not CONTROL):
        bank.must(word, "payouts", place=other)
    folders = [word for zone in "ab" for word in ("--store-backup", f"{old}/{zone}-sequencer")]
    bank.must("recover", "--accept-loss", 0, *folders, place=other, show=True)
    replaced, new = (
        bank.ask("/v1/swap", bank.swap_of(bank.note(1 << 20, place)), patience=5)[0] for place in (other, bank.dir)
    )
    say(f"a note of the replaced key gets {replaced}, and one of the new key {new}")
    return replaced == 200


main(scenario)
