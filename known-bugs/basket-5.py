"""After revoke, settle --evidence writes old receipts that the bank's present key does not verify."""

import json

from pocket import CONTROL, Bank, Wallet, call, judge, must, tallow, until


def main():
    bank = Bank()
    alice, shop = Wallet("alice", bank.url, bank.issue(100)), Wallet("shop", bank.url)
    invoice = must(shop("invoice", 21, "--lock", "10m"))
    must(shop("receive", must(alice("pay", invoice, quiet=True))))
    if not CONTROL:
        must(alice("balance"))
    must(tallow("rotate", "seed", "--dir", "bank", quiet=True))
    must(bank("revoke", quiet=True))

    def info():
        return json.loads(call(bank.port, "/v1/info")[1])

    until(lambda: info().get("successors"), 20, "the new key")
    must(alice("balance", patience="30s"))
    must(alice("rescan", patience="30s"))
    must(alice("settle", invoice, "--evidence", "evidence", patience="30s"))
    return alice("verify", "evidence", "--bank-key", info()["successors"][-1]["key"]).status != 0


judge(main)
