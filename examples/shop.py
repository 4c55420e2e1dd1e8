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


class Storefront(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<form method=post><button>Buy a tea for 21</button></form>")

    def do_POST(self) -> None:
        terms = {"amount": 21, "memo": "One tea", "return_url": f"http://127.0.0.1:{PORT}/"}
        order = call("PUT", f"orders/{uuid.uuid4()}", terms)
        self.send_response(303)
        self.send_header("Location", order["checkout_url"])
        self.end_headers()


def follow_feed() -> None:
    books = sqlite3.connect("shop.db")
    books.executescript("CREATE TABLE IF NOT EXISTS sold (id PRIMARY KEY); CREATE TABLE IF NOT EXISTS feed (cursor)")
    (cursor,) = books.execute("SELECT cursor FROM feed").fetchone() or ("",)
    while True:
        try:
            page = call("GET", f"events?after={cursor}&wait=30")
        except (OSError, HTTPException) as error:
            print(f"cannot read the feed: {error}", file=sys.stderr)
            if isinstance(error, HTTPError) and error.code == 410:
                cursor = ""  # The server runs from a backup, and has not got this event.
            time.sleep(1)
            continue
        cursor = page["cursor"]
        paid = [event["order"] for event in page["events"] if event["kind"] == "paid"]
        with books:  # An order that is reported again is not sold again.
            new = [order for order in paid if books.execute("INSERT OR IGNORE INTO sold VALUES (?)", [order]).rowcount]
            books.execute("REPLACE INTO feed (rowid, cursor) VALUES (1, ?)", [cursor])
        for order in new:
            print(f"sold {order}", flush=True)


if __name__ == "__main__":
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT), Storefront).serve_forever, daemon=True).start()
    print(f"open at http://127.0.0.1:{PORT}/", flush=True)
    follow_feed()
