"""A melt survives only on the store of the middle one of three ranges, which a recovery pools."""

import signal
import time

from relic import CONTROL, Bank, main, need, say


def scenario():
    bank = Bank(stores=3).create()
    coins = bank.coins(24)
    time.sleep(0.5)
    bank.stop("c-")
    quotes = [need(bank.melt(coin), "a melt") for coin in coins]
    time.sleep(0.5)
    bank.stop("a-", "b-", how=signal.SIGTERM)
    bank.wipe("b-", "a-sequencer", "a-store3", *["a-store1"] * (not CONTROL))
    bank.start("b-", "c-")
    bank.must("recover", "--accept-loss", 0, "--last-payout", 0)
    bank.start("a-")
    time.sleep(5)
    bank.must("recover", "--accept-loss", 0, "--last-payout", 0, show=True)
    spent = [(coin, quote) for coin, quote, state in zip(coins, quotes, bank.states(*coins)) if state == "SPENT"]
    retries = [bank.ask("/v1/melt/treasury", {"quote": quote, "inputs": [coin]}, patience=3) for coin, quote in spent]
    say(
        f"{len(spent)} melted coins are spent, and their retries get",
        {(status, answer.get("state")) for status, answer in retries},
    )
    say("their quotes are", [bank.ok(f"/v1/melt/quote/treasury/{quote}")["state"] for _, quote in spent])
    listed = [
        it["quote"]
        for it in bank.feed("payouts", show=False)
        + bank.feed("doubtful", 2**62, show=False)
        + bank.feed("doubtful", 24, show=False)
    ]
    unlisted = [quote for _, quote in spent if quote not in listed]
    say(f"{len(unlisted)} of those payouts are in neither list")
    return unlisted


main(scenario)
