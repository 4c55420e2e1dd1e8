"""A zone that knows of a new treasury key, a pause and a removed operator returns after a recovery, and is pooled."""

import shutil
import time

from relic import CONTROL, ROOT, Bank, copy_tree, folder, main, need, say


def scenario():
    bank, other, fired = Bank().create(), f"{ROOT}/other", folder("fired")
    bank.must("operators", "add", "eve")
    shutil.copy(f"{bank.dir}/bank.toml", fired)
    copy_tree(f"{bank.dir}/operators/eve/operator", f"{fired}/operator")
    coins = bank.coins(2)
    copy_tree(bank.dir, other)
    time.sleep(0.5)
    bank.stop("c-")
    for words in ("rotate", "treasury"), ("pause", "payouts"), ("operators", "remove", "eve"):
        bank.must(*words, show=True)
    bank.spend(coins[0])
    time.sleep(0.5)
    bank.stop("a-", "b-")
    bank.wipe("b-")
    bank.start("b-", "c-")
    if not CONTROL:
        bank.must("recover", "--accept-loss", 0, place=other)
    bank.start("a-")
    time.sleep(5)
    bank.must("recover", "--accept-loss", 0, place=other, show=True)
    need(bank.states(coins[0]) == ["SPENT"], "zone a was not pooled")
    replaced = bank.ask("/v1/swap", bank.swap_of(bank.note(1 << 20, other)), patience=5)[0]
    say("a note of the replaced treasury key gets", replaced)
    melted = bank.melt(coins[1], patience=3)
    froze = bank.run("freeze", 1, place=fired, timeout=15)[0] == 0
    return replaced == 200 or melted or froze


main(scenario)
