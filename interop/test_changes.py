"""Wallets live through a change of fee and a revocation."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest

from bank import Bank, running_bank
from conftest import Wallets
from test_own_wallet import tallow_wallet
from wallets import STOCK_WALLETS, CashuTs, Wallet, WalletError


@pytest.fixture
def bank(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bank]:
    """A bank of the test's own."""
    with running_bank(tmp_path_factory.mktemp("bank")) as running:
        yield running


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_pays_through_a_change_of_fee(bank: Bank, wallets: Wallets, kind: type[Wallet]) -> None:
    payer = wallets.funded(kind, 1024)
    bank.set_fee(100)
    payee = wallets.empty(kind)
    payee.receive(payer.send(100, lock_to=payee.public_key()))
    # The old coins cost nothing to spend, and the token's few cost one unit.
    assert payer.balance() + payee.balance() == 1023
    assert payee.balance() in (99, 100)


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_its_revoked_coins_are_recouped(bank: Bank, wallets: Wallets, kind: type[Wallet], tmp_path: Path) -> None:
    holder, ours = wallets.funded(kind, 100), partial(tallow_wallet, tmp_path)
    bank.set_fee(0)
    bank.revoke()
    token = holder.export()
    with pytest.raises(WalletError, match="revoked"):
        wallets.empty(CashuTs).receive(token)
    ours("init", "--url", bank.url)
    assert ours("receive", token) == "cleared: 100 sat"
    renewed = wallets.empty(kind)
    renewed.receive(ours("send", "100", "--order=new"))
    assert renewed.balance() == 100
