"""A bank runs on from backups and books a deposit. The core system's mark then stops it, and it is recovered."""

import shutil

from relic import CONTROL, Bank, copy_tree, folder, main, need


def scenario():
    bank, reader = Bank().create(), folder("reader")
    shutil.copy(f"{bank.dir}/bank.toml", reader)

    def deposit(payment, place=None):
        quote = bank.ok("/v1/mint/quote/treasury", {"amount": 64, "unit": "sat"})
        bank.must("treasury", "deposit", quote["request"], payment, place=place)
        return quote

    copy_tree(f"{bank.dir}/treasury", f"{reader}/treasury")
    bank.snapshot("backups")
    lost = deposit("first", reader)
    seen = bank.feed("deposits", place=reader)
    bank.stop(reboot=True)
    bank.put_back("backups")
    bank.start()
    if not CONTROL:
        bank.must("recover", "--disks-are-current")
        deposit("second")
        need(
            bank.run("treasury", "deposits", "--after", 1, place=reader, timeout=5)[0] != 0, "the mark stopped nothing"
        )
    bank.must("recover", "--accept-loss", 0, show=True)
    bank.must("treasury", "deposit", lost["request"], "first", place=reader)
    if CONTROL:
        deposit("second")
    for item in bank.feed("deposits", show=False):
        bank.must("treasury", "deposit", item["request"], item["payment"])
    bank.must("resume-mints")
    seen += bank.feed("deposits", seen[-1]["number"], place=reader)
    bank.feed("deposits")
    return "second" not in [it["payment"] for it in seen]


main(scenario)
