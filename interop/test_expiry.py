"""A stock wallet's expired coins come back through the treasury (kc-11)."""

from collections.abc import Iterator

import pytest

from bank import Bank, running_bank, wait_until
from conftest import Wallets
from wallets import STOCK_WALLETS


@pytest.fixture
def bank(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bank]:
    """A bank whose coins last about a minute, and are then archived at once."""
    flags = ["--epoch", "20s", "--spendable", "40s", "--retry-window", "1s"]
    with running_bank(tmp_path_factory.mktemp("bank"), *flags) as running:
        yield running


def test_each_wallet_gets_its_money_back_after_its_keyset_is_archived(bank: Bank, wallets: Wallets) -> None:
    holders = [wallets.funded(kind, 100) for kind in STOCK_WALLETS]
    last = bank.active_keyset()
    wait_until(lambda: last not in bank.keysets(), "the keyset to be archived")
    for holder in holders:
        # Nutshell and cdk-cli cling to the keysets that they knew, so the token goes to a new wallet.
        fresh = wallets.empty(type(holder))
        fresh.receive(bank.treasury("redeem", "--order=new", holder.export()).strip())
        assert fresh.balance() == 100
