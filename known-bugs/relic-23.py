"""A loss takes a cancellation that treasury/cancelled/ has noted, and resume-mints is run beside that folder."""

import os

from relic import CONTROL, Bank, main, say


def scenario():
    bank = Bank().create()
    quote = bank.ok("/v1/mint/quote/treasury", {"amount": 1024, "unit": "sat"})
    bank.must("treasury", "deposit", quote["request"], "transfer-1")
    bank.snapshot("backups")
    bank.must("treasury", "cancel", quote["request"])
    bank.stop(reboot=True)
    bank.put_back("backups")
    bank.start()
    bank.must("recover", "--accept-loss", 0)
    say("notes in treasury/cancelled/:", len(os.listdir(f"{bank.dir}/treasury/cancelled")))
    if CONTROL:
        bank.must("treasury", "cancel", "--again", quote["request"])
    bank.run("resume-mints")
    status, answer = bank.ask(
        "/v1/mint/treasury", {"quote": quote["quote"], "outputs": bank.outputs([1024])}, patience=3
    )
    say("a mint of the cancelled deposit gets", status, answer.get("code", ""))
    return status == 200


main(scenario)
