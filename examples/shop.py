#!/usr/bin/env python3
"""A tea shop that takes payments through `tallow merchant`, and learns of them from its feed.

SHOP_URL=http://127.0.0.1:8338/shops/cafe SHOP_KEY=tk_... python3 shop.py
"""

import json
import os
import sqlite3
import sys
import threading
import time
import uuid
from contextlib import closing
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

SHOP_URL, SHOP_KEY = os.environ["SHOP_URL"], os.environ["SHOP_KEY"]
PORT = int(os.environ.get("PORT", "8000"))


def call(method: str, path: str, body: object = None) -> dict[str, Any]:
    data = None if body is None else json.dumps(body).encode()
    request = Request(f"{SHOP_URL}/{path}", data, {"Authorization": f"Bearer {SHOP_KEY}"}, method=method)
    with urlopen(request, timeout=60) as reply:
        return dict(json.load(reply))


def sql(statement: str, *values: object) -> list[Any]:
    with closing(sqlite3.connect("shop.db", timeout=60)) as books, books:
        return books.execute(statement, values).fetchall()


def note(order: str, state: str) -> None:
    """An order that is reported again is not sold again."""
    is_news = sql("UPDATE orders SET state = ? WHERE id = ? AND state = 'open' RETURNING id", state, order)
    if is_news and state == "paid":
        print(f"sold {order}", flush=True)


class Storefront(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<form method=post><button>Buy a tea for 21</button></form>")

    def do_POST(self) -> None:
        order, home = str(uuid.uuid4()), f"http://127.0.0.1:{PORT}/"
        terms = {"amount": 21, "memo": "One tea", "expires_at": int(time.time()) + 3600, "return_url": home}
        sql("INSERT INTO orders VALUES (?, ?, 'open')", order, json.dumps(terms))
        checkout_url = call("PUT", f"orders/{order}", terms)["checkout_url"]
        self.send_response(303)
        self.send_header("Location", checkout_url)
        self.end_headers()


def follow_feed() -> None:
    [(cursor,)], may_be_restored = sql("SELECT cursor FROM feed"), True
    while True:
        try:
            if may_be_restored:  # A backup lacks the latest orders. Each comes back with its outcome.
                for order, terms in sql("SELECT id, terms FROM orders WHERE state = 'open'"):
                    call("PUT", f"orders/{order}", json.loads(terms))
            page, may_be_restored = call("GET", f"events?after={cursor}&wait=30"), False
        except (OSError, HTTPException) as error:
            print(f"cannot read the feed: {error}", file=sys.stderr)
            if isinstance(error, HTTPError) and error.code == 410:
                cursor = ""  # The server runs from a backup, and has not got this event.
            may_be_restored = True
            time.sleep(1)
            continue
        for event in page["events"]:
            if event["kind"] in ("paid", "expired"):
                note(event["order"], event["kind"])
            may_be_restored |= event["kind"] == "restored"
        sql("UPDATE feed SET cursor = ?", cursor := page["cursor"])


if __name__ == "__main__":
    sql("CREATE TABLE IF NOT EXISTS orders (id PRIMARY KEY, terms, state)")
    sql("CREATE TABLE IF NOT EXISTS feed AS SELECT '' AS cursor")
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT), Storefront).serve_forever, daemon=True).start()
    print(f"open at http://127.0.0.1:{PORT}/", flush=True)
    follow_feed()
