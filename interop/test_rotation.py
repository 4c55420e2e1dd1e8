"""Wallets live through the rotation of keysets."""

import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar

import pytest

from bank import Bank, running_bank
from conftest import Wallets
from marks import KnownBugError, known_bug
from wallets import STOCK_WALLETS, CashuTs, CdkCli, Nutshell, Wallet, WalletError

T = TypeVar("T")

EPOCH_SECONDS = 15
# The previous keyset keeps issuing for a tenth of an epoch. Twice that is safely past it.
PAST_OVERLAP_SECONDS = EPOCH_SECONDS / 5


@pytest.fixture
def bank(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bank]:
    """A bank with short epochs, whose coins outlive the test."""
    flags = ["--epoch", f"{EPOCH_SECONDS}s", "--spendable", "1h", "--retry-window", "20s"]
    with running_bank(tmp_path_factory.mktemp("bank"), *flags) as running:
        yield running


def wait_until_retired(bank: Bank) -> None:
    """Returns once the keyset that is active now refuses new outputs."""
    bank.wait_for_rotation()
    time.sleep(PAST_OVERLAP_SECONDS)


def wait_for_an_unannounced_keyset(bank: Bank) -> None:
    """Returns once the active keyset is one that no wallet can have heard of by now."""
    announced = bank.keysets()
    while bank.active_keyset() in announced:
        wait_until_retired(bank)


def despite_a_late_swap(bank: Bank, command: Callable[[], T]) -> T:
    """Runs a command again if its keyset ended while it ran. A busy machine can hold it up for the whole overlap."""
    before = bank.active_keyset()
    try:
        return command()
    except WalletError as error:
        if "keyset is inactive" not in str(error) or bank.active_keyset() == before:
            raise
    return command()


def assert_can_spend(wallets: Wallets, wallet: Wallet, amount: int) -> None:
    assert wallet.balance() == amount
    payee = wallets.empty(CashuTs)
    payee.receive(wallet.send(amount))
    assert payee.balance() == amount


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_pays_and_restores_across_rotations(bank: Bank, wallets: Wallets, kind: type[Wallet]) -> None:
    payer, payee = wallets.funded(kind, 1024), wallets.empty(kind)

    def pay_100_with_change() -> None:
        for sender, receiver, amount in [(payer, payee, 111), (payee, payer, 11)]:
            token = despite_a_late_swap(bank, partial(sender.send, amount))
            despite_a_late_swap(bank, partial(receiver.receive, token))

    pay_100_with_change()
    # In the overlap, where a wallet may still ask for outputs of the previous keyset.
    bank.wait_for_rotation()
    pay_100_with_change()
    time.sleep(PAST_OVERLAP_SECONDS)
    pay_100_with_change()
    wait_until_retired(bank)
    pay_100_with_change()

    # By now the payee holds coins of several keysets.
    payee.restore()
    assert_can_spend(wallets, payee, 400)
    assert_can_spend(wallets, payer, 624)


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_a_dormant_wallet_receives_a_token_of_the_next_keyset(bank: Bank, wallets: Wallets, kind: type[Wallet]) -> None:
    # Starting with an epoch leaves the wallet the whole of it to fall asleep in.
    for _ in range(5):
        wait_until_retired(bank)
        last_seen = bank.active_keyset()
        dormant = wallets.funded(kind, 100)
        if bank.active_keyset() == last_seen:
            break
    else:
        pytest.fail("funding always took the rest of the epoch")

    wait_until_retired(bank)
    dormant.receive(bank.issue(37))
    assert_can_spend(wallets, dormant, 137)


@pytest.mark.parametrize("kind", [CashuTs, Nutshell])
def test_a_long_dormant_wallet_receives_a_token_of_an_unannounced_keyset(
    bank: Bank, wallets: Wallets, kind: type[Wallet]
) -> None:
    dormant = wallets.funded(kind, 100)
    wait_for_an_unannounced_keyset(bank)
    dormant.receive(bank.issue(37))
    assert_can_spend(wallets, dormant, 137)


def test_a_long_dormant_cdk_cli_must_swap_before_it_can_receive(bank: Bank, wallets: Wallets) -> None:
    """cdk-cli looks the token's keyset up in its cache and gives up without asking, so no bank can help it."""
    dormant = wallets.funded(CdkCli, 100)
    wait_for_an_unannounced_keyset(bank)
    token = bank.issue(37)
    with pytest.raises(WalletError, match="keyset id does not match"):
        dormant.receive(token)

    # It fetches keysets only after a swap is refused for an inactive one, and a locked payment always swaps.
    dormant.receive(dormant.send(1, lock_to=dormant.public_key()))
    dormant.receive(token)
    assert_can_spend(wallets, dormant, 137)


@known_bug("kc-26")
def test_a_long_dormant_cdk_cli_receives_at_once(bank: Bank, wallets: Wallets) -> None:
    dormant = wallets.funded(CdkCli, 100)
    wait_for_an_unannounced_keyset(bank)
    try:
        dormant.receive(bank.issue(37))
    except WalletError as error:
        if "keyset id does not match" in str(error):
            raise KnownBugError from error
        raise
