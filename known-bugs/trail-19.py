"""Without --order, `receive` reports one sale twice, or never."""

from pocket import CONTROL, DOWN, Bank, Proxy, Wallet, call, judge
from trail import KILLED_AT_EXIT, snapshot


def main():
    bank = Bank()
    proxy, statuses = Proxy(bank), {}
    for case in "kill", "backup", "snapshot":
        shop, token = Wallet(case, proxy.url), bank.issue(21)
        if CONTROL or case == "kill":
            runs = [shop("receive", token, before=() if CONTROL else KILLED_AT_EXIT)]
        else:

            def forward(path, body):
                return case == "backup" and call(bank.port, path, body)

            with proxy.hooked(lambda path, body: (forward(path, body), DOWN)[1] if path == "/v1/swap" else None):
                runs = [shop("receive", token, patience="500ms")]
                old = shop.backup("copy") if case == "backup" else snapshot(shop)
            runs += [shop("receive", token)] if case == "snapshot" else []
            shop = old
        statuses[case] = [it.status for it in [*runs, shop("receive", token)]]
    print(statuses)
    return any(it.count(0) > 1 or 5 in it and 0 not in it for it in statuses.values())


judge(main)
