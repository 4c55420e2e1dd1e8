"""Stock wallets pay the payment requests (NUT-18 and NUT-26) of `tallow merchant`, at a bank that charges a fee."""

import json
import re
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener
from uuid import uuid4

import pytest

from bank import PATIENCE_SECONDS, TALLOW, Bank, running_bank
from conftest import Wallets
from wallets import STOCK_WALLETS, TOKEN, CashuTs, CdkCli, Wallet, WalletError


@dataclass(frozen=True)
class Shop:
    """One shop of a running merchant server."""

    url: str
    key: str

    def order(self, name: str, **terms: object) -> dict[str, Any]:
        """Makes an order on these terms, or reads it if there are none."""
        body, method = (json.dumps(terms).encode(), "PUT") if terms else (None, "GET")
        headers = {"Authorization": f"Bearer {self.key}", "Content-Type": "application/json"}
        return _fetch(Request(f"{self.url}/orders/{name}", body, headers, method=method))


def _fetch(request: Request) -> dict[str, Any]:
    with build_opener(ProxyHandler({})).open(request, timeout=PATIENCE_SECONDS) as reply:
        return dict(json.load(reply))


@pytest.fixture(scope="module")
def bank(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bank]:
    with running_bank(tmp_path_factory.mktemp("bank"), "--fee-ppk=700") as running:
        yield running


@pytest.fixture(scope="module")
def shop(bank: Bank, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Shop]:
    folder = tmp_path_factory.mktemp("merchant")
    added = subprocess.check_output([TALLOW, "merchant", "add-shop", "--url", bank.url, "cafe"], cwd=folder)
    serve = [str(TALLOW), "merchant", "serve", "--listen=127.0.0.1:0", "--public=127.0.0.1:0"]
    with subprocess.Popen(serve, cwd=folder, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            yield Shop(f"{json.loads(server.stdout.readline())['api']}/shops/cafe", json.loads(added)["key"])
        finally:
            server.kill()


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_pays_an_order_with_the_fee_and_only_once(wallets: Wallets, shop: Shop, kind: type[Wallet]) -> None:
    for amount in (1, 21, 57, 1015):
        payer, name = wallets.funded(kind, 8192), uuid4().hex
        request = shop.order(name, amount=amount, memo="Tea for two")["request"]
        payer.pay_request(request)
        assert shop.order(name)["state"] == "paid"
    with pytest.raises(WalletError, match=r"40[09]"):
        payer.pay_request(request)


# Nutshell refuses a lock that has a locktime.
@pytest.mark.parametrize("kind", [CashuTs, CdkCli])
def test_pays_an_order_that_asks_for_a_lock(wallets: Wallets, shop: Shop, kind: type[Wallet]) -> None:
    name, lock = uuid4().hex, {"lock_seconds": 600, "expires_at": int(time.time()) + 3600}
    wallets.funded(kind, 1024).pay_request(shop.order(name, amount=100, **lock)["request"])
    assert shop.order(name)["state"] == "paid"


def test_a_late_payer_of_a_locked_order_gets_its_coins_back(wallets: Wallets, shop: Shop) -> None:
    """spec-1"""
    payer, expiry = wallets.funded(CdkCli, 1024), int(time.time()) + 2
    request = shop.order(uuid4().hex, amount=100, lock_seconds=30, expires_at=expiry)["request"]

    def wait_until_after(second: int) -> None:
        while _fetch(Request(f"{wallets.bank.url}/v1/time"))["time"] <= second:
            time.sleep(0.2)

    wait_until_after(expiry)
    with pytest.raises(WalletError, match="order_expired") as refusal:
        payer.pay_request(request)
    left = payer.balance()
    wait_until_after(expiry + 31)
    payer.receive(re.findall(TOKEN, str(refusal.value))[0])
    assert payer.balance() >= left + 100
