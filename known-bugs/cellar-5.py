"""Nobody scrubs the archive while the first store lacks its share, and nothing says so."""

import glob
import time

from ark import CONTROL, Bank, folder, main, mounted, need, say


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
    share, point = folder("share"), folder("mnt")
    bank = Bank(f'url = "file://{point}"\nbase_every = "10s"')
    bank.prefix = {it: mounted(share, point) for it in ("a", "b", "c", "operator")}
    bank.create()
    bank.kill("a-store")
    if not CONTROL:
        del bank.prefix["a"]
    bank.start("a-store")
    hit = set()
    for _ in range(55):
        bank.ask("/v1/swap", bank.swap_of(bank.purse.pop()))
        time.sleep(1)
        for piece in set(glob.glob(f"{share}/*/pieces/*/*/*/001")) - hit:
            hit.add(piece)
            with open(piece, "r+b") as file:
                file.seek(40), file.write(b"rotten")
            say("damaged", piece)
        if glob.glob(f"{share}/*/bases/*.damaged"):
            return say("the scrub found it")
    need(hit, "no base")
    return bank.is_green() & (bank.run("verify-archive")[0] != 0)


main(scenario)
