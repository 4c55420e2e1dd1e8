"""Every log is lost, and the stores of one of two ranges go back to backups. Confirmed swaps are then repeated."""

import signal
import time

from relic import CONTROL, Bank, main, say


def scenario():
    bank = Bank(stores=2).create()
    coins = bank.coins(64)
    swaps = [bank.swap_of(*coins[:16]), *map(bank.swap_of, coins[16:48])]
    bank.stop("store", how=signal.SIGTERM)
    bank.snapshot("backups")
    bank.start()
    for swap in swaps:
        bank.ok("/v1/swap", swap)
    time.sleep(1)
    bank.wipe("sequencer")
    if not CONTROL:
        bank.stop("store2")
        bank.put_back("backups", "store2")
    bank.start()
    bank.must("recover", "--accept-loss", 4096, show=True)
    retries = [bank.ask("/v1/swap", swap) for swap in swaps]
    torn = [coin for coin, state in zip(coins, bank.states(*coins[:16])) if state == "UNSPENT"]
    refused = [swap["inputs"][0] for swap, (status, _) in zip(swaps, retries) if status == 400]
    say(f"the retry of a swap of 16 coins got {retries[0][0]}, and {len(torn)} of them are UNSPENT after it")
    say(
        f"{len(refused)} of 32 other retries were refused, with",
        {answer["code"] for status, answer in retries if status == 400},
    )
    return bank.spend_again(torn + refused) or refused


main(scenario)
