"""Two histories each honour one coin. They are pooled, and both payees repeat their swaps."""

import time

from relic import CONTROL, Bank, main, say


def scenario():
    bank = Bank().create()
    coin, other = bank.coins(2)
    time.sleep(0.5)
    bank.stop("c-")
    swaps = [bank.swap_of(coin), bank.swap_of(other if CONTROL else coin)]
    answers = [bank.ok("/v1/swap", swaps[0])]
    time.sleep(0.5)
    bank.stop("a-", "b-")
    bank.wipe("b-")
    bank.start("b-", "c-")
    bank.must("recover", "--accept-loss", 64)
    answers.append(bank.ok("/v1/swap", swaps[1]))
    bank.start("a-")
    time.sleep(5)
    bank.must("recover", "--accept-loss", 64, show=True)
    again = [bank.ask("/v1/swap", it) for it in swaps]
    for swap, (status, answer) in zip(swaps, again):
        restored = bank.ok("/v1/restore", {"outputs": swap["outputs"]})["signatures"]
        say(f"a retry gets {status} {answer.get('code', '')}, and restore finds {len(restored)} of its outputs")
    return again != [(200, it) for it in answers]


main(scenario)
