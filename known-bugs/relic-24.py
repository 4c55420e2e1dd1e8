"""Every log is lost, and the stores of one of two ranges go back to backups. Wallets then ask about their melts."""

import signal
import time

from relic import CONTROL, Bank, main, need, say


def scenario():
    bank = Bank(stores=2).create()
    coins, spare = bank.coins(40), bank.coins(40)
    bank.stop("store", how=signal.SIGTERM)
    bank.snapshot("backups")
    bank.start()
    quotes = [need(bank.melt(coin), "a melt") for coin in coins]
    time.sleep(1)
    bank.wipe("sequencer")
    if not CONTROL:
        bank.stop("store2")
        bank.put_back("backups", "store2")
    bank.start()
    bank.must("recover", "--accept-loss", 4096, "--last-payout", 0)
    twice = []
    for coin, other, quote, state in zip(coins, spare, quotes, bank.states(*coins)):
        if state == "SPENT" and bank.ok("/v1/melt/treasury", {"quote": quote, "inputs": [coin]})["state"] == "PAID":
            if bank.ask(f"/v1/melt/quote/treasury/{quote}", patience=1)[1].get("state") == "UNPAID":
                twice += [quote] * (
                    bank.ask("/v1/melt/treasury", {"quote": quote, "inputs": [other]}, patience=1)[0] == 200
                )
    listed = [it["quote"] for it in bank.feed("payouts", show=False)]
    say(
        f"{len(twice)} paid quotes were UNPAID and took a second coin. The feed has {len(listed)} payouts of {len(set(listed))} quotes."
    )
    return twice


main(scenario)
