"""The two shops in examples/, each with a customer who pays by `tallow wallet`."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest

from bank import TALLOW, Bank, free_ports, wait_until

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


@pytest.fixture
def first_port() -> Iterator[int]:
    """The servers restart on their ports, so those must be below the ones that outgoing connections take."""
    with free_ports() as first:
        yield first


@pytest.mark.parametrize("language", SHOPS)
def test_sells_each_tea_once_though_the_server_is_restored(
    bank: Bank, language: str, first_port: int, tmp_path: Path
) -> None:
    def tallow(*arguments: str) -> str:
        return subprocess.check_output([TALLOW, *arguments], cwd=tmp_path, text=True)

    def order() -> str:
        return str(json.load(fetch(f"{fetch(storefront, b'').url}/state"))["request"])

    def pay(request: str) -> None:
        tallow("wallet", "--wallet=customer", "pay", request)

    def sales() -> list[str]:
        return [line for log in tmp_path.glob("shop-*.log") for line in log.read_text().splitlines()[1:]]

    port, api = str(first_port), first_port + 1
    storefront = f"http://127.0.0.1:{port}"
    tallow("wallet", "--wallet=customer", "init", "--url", bank.url)
    tallow("wallet", "--wallet=customer", "receive", bank.issue(100))
    key = json.loads(tallow("merchant", "add-shop", "--url", bank.url, "cafe"))["key"]
    secret = json.loads(tallow("merchant", "configure", "cafe", f"--webhook={storefront}/webhook"))["webhook_secret"]
    serve = [str(TALLOW), "merchant", "serve", f"--listen=127.0.0.1:{api}", "--public=127.0.0.1:0"]
    variables = {"SHOP_URL": f"http://127.0.0.1:{api}/shops/cafe", "SHOP_KEY": key, "WEBHOOK_SECRET": secret}

    with running(serve, tmp_path / "merchant.log"):
        with running(SHOPS[language], tmp_path / "shop-1.log", PORT=port, **variables):
            first = order()
            tallow("merchant", "backup", "backup")
            pay(first)
            wait_until(lambda: len(sales()) == 1, "the first sale")
            lost = order()
        pay(lost)
    with (
        running([*serve, "--dir=backup"], tmp_path / "merchant.log"),
        running(SHOPS[language], tmp_path / "shop-2.log", PORT=port, **variables),
    ):
        wait_until(lambda: len(set(sales())) == 2, "the sale that the backup lacks, and the shop never heard of")
        pay(order())
        wait_until(lambda: len(set(sales())) == 3, "the third sale")
        if language == "typescript":
            with pytest.raises(HTTPError, match="401"):
                fetch(f"{storefront}/webhook", b'{"events": [{"kind": "paid", "order": "unsigned"}]}')
    assert len(sales()) == 3
    assert tallow("wallet", "--wallet=customer", "balance").strip() == "37 sat"
