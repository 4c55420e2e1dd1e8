"""A withdrawal that the server returns by itself has no event."""

from kiosk import CONTROL, Bank, Line, Server, run, show, until


def main():
    bank, server = Bank("--epoch", "8s", "--spendable", "24s"), Server()
    line = Line(bank)
    shop = server.add_shop(line.url)
    server.start()
    shop.sell(bank, "1", 100)
    line.fate = lambda path: "lose request" if path == "/v1/melt/treasury" and not CONTROL else "pass"
    show("the withdrawal", shop.withdraw("w", 80))
    until(lambda: shop("GET", "withdrawals/w")[1].get("state") in ("sent", "returned"), 60, "its end")
    show("later", shop("GET", "withdrawals/w"))
    print("the feed:", events := shop.events())
    return not any(it.get("withdrawal") == "w" for it in events)


run(main)
