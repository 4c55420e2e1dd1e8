"""The two shops in examples/, each with a customer who pays by `tallow wallet`."""

import json
import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest

from bank import TALLOW, Bank, wait_until

HERE = Path(__file__).parent
SHOPS = {
    "python": [sys.executable, str(HERE.parent / "examples/shop.py")],
    "typescript": [str(HERE / ".tools/node/bin/node"), str(HERE.parent / "examples/shop.mts")],
}
fetch = build_opener(ProxyHandler({})).open


@contextmanager
def running(command: list[str], log: Path, **variables: str) -> Iterator[str]:
    """Runs a server beside its log, and yields the first line that it prints."""
    environment = os.environ | {"no_proxy": "127.0.0.1"} | variables
    with log.open("w") as out, subprocess.Popen(command, cwd=log.parent, env=environment, stdout=out) as server:
        try:
            wait_until(lambda: "\n" in log.read_text() or server.poll() is not None, log.name)
            yield log.read_text().splitlines()[0]
        finally:
            server.kill()


def free_ports() -> list[str]:
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        return [str(each.getsockname()[1]) for each in (first, second)]


@pytest.mark.parametrize("language", SHOPS)
def test_sells_each_tea_once_though_the_server_is_restored(bank: Bank, language: str, tmp_path: Path) -> None:
    def tallow(*arguments: str) -> str:
        return subprocess.check_output([TALLOW, *arguments], cwd=tmp_path, text=True)

    def buy() -> None:
        checkout = fetch(storefront, b"").url
        tallow("wallet", "--wallet=customer", "pay", json.load(fetch(f"{checkout}/state"))["request"])

    def sales() -> list[str]:
        return (tmp_path / "shop.log").read_text().splitlines()[1:]

    port, api = free_ports()
    storefront = f"http://127.0.0.1:{port}"
    tallow("wallet", "--wallet=customer", "init", "--url", bank.url)
    tallow("wallet", "--wallet=customer", "receive", bank.issue(100))
    key = json.loads(tallow("merchant", "add-shop", "--url", bank.url, "cafe"))["key"]
    secret = json.loads(tallow("merchant", "configure", "cafe", f"--webhook={storefront}/webhook"))["webhook_secret"]
    serve = [str(TALLOW), "merchant", "serve", f"--listen=127.0.0.1:{api}", "--public=127.0.0.1:0"]
    variables = {"SHOP_URL": f"http://127.0.0.1:{api}/shops/cafe", "SHOP_KEY": key, "WEBHOOK_SECRET": secret}

    with running(SHOPS[language], tmp_path / "shop.log", PORT=port, **variables):
        with running(serve, tmp_path / "merchant.log"):
            unpaid = json.load(fetch(f"{fetch(storefront, b'').url}/state"))
            tallow("merchant", "backup", "backup")
            tallow("wallet", "--wallet=customer", "pay", unpaid["request"])
            wait_until(lambda: len(sales()) == 1, "the first sale")
        with running([*serve, "--dir=backup"], tmp_path / "merchant.log"):
            buy()
            wait_until(lambda: len(set(sales())) == 2, "the second sale")
        if language == "typescript":
            with pytest.raises(HTTPError, match="401"):
                fetch(f"{storefront}/webhook", b'{"events": [{"kind": "paid", "order": "unsigned"}]}')
    assert len(sales()) == 2
    assert tallow("wallet", "--wallet=customer", "balance").strip() == "58 sat"
