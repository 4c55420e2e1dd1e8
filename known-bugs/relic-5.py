"""Two swaps are refused as late. Every disk then goes back to a backup, and the same bytes are sent again."""

import os
import time

from relic import CONTROL, Bank, main, need, say, within


def scenario():
    bank = Bank(
        settings="dev = true", more='[epochs]\nactive = "20s"\nspendable = "20s"\nretry_window = "10min"'
    ).create()
    for_sale, expiring = bank.coins(2)
    late = bank.swap_of(for_sale, sale=os.urandom(32).hex(), sale_expiry=bank.ok("/v1/time")["time"] + 12)
    expired = bank.swap_of(expiring)
    expires_at = next(it["final_expiry"] for it in bank.ok("/v1/keysets")["keysets"] if it["id"] == bank.keyset)
    bank.snapshot("backups")
    for request, after, code in (late, late["sale_expiry"], 90003), (expired, expires_at, 12003):
        need(within(70, lambda: bank.ok("/v1/time")["time"] > after + 1), "log time stands still")
        status, answer = bank.ask("/v1/swap", request)
        need(status == 400 and answer["code"] == code, f"{status} {answer}")
        say("refused with", code)
    if CONTROL:
        bank.snapshot("backups")
    bank.stop(reboot=True)
    bank.has_new_boot_ids = True
    bank.put_back("backups")
    bank.start()
    bank.must("recover", "--accept-loss", 0)
    say("/v1/time:", bank.ask("/v1/time"), "and the clocks say", int(time.time()))
    again = [
        (answer := bank.ask("/v1/swap", it, patience=3))[0] == 400 and answer[1]["code"] or answer[0]
        for it in (late, expired)
    ]
    say("the same bytes now get", again)
    return 200 in again


main(scenario)
