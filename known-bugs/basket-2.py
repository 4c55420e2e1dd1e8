"""A killed server whose log has been cut short, zeroed (--zero) or emptied (--empty) starts in silence without its sales."""

import os
import sys
import time

from kiosk import CONTROL, ROOT, Bank, Server, final, run, show


def main():
    bank, server = Bank(), Server()
    shop = server.add_shop(bank.url)
    server.start()
    shop.sell(bank, "0", 100)
    log = max((server.dir / "wallets/0").glob("wallet.log.*"), key=lambda it: it.stat().st_size)
    kept = log.stat().st_size // 4096 * 4096 + 4096
    for number in range(1, 10):
        shop.sell(bank, str(number), 100)
    print("before:", shop.balance(), len(shop.events()), "events")
    server.kill()
    size = log.stat().st_size
    if not CONTROL:
        os.truncate(log, 0 if "--empty" in sys.argv else kept)
        if "--zero" in sys.argv:
            os.truncate(log, size)
    (ROOT / "merchant.log").write_text("")
    server.start()
    shop.scanned()
    time.sleep(12)
    print("after:", shop("GET")[1], len(shop.events()), "events")
    show("order 9, which was paid", shop("GET", "orders/9"))
    show("a withdrawal of 900", final(lambda: shop.withdraw("w", 900)))
    print("the server said:", (ROOT / "merchant.log").read_text())
    return len(shop.events()) < 10


run(main)
