"""Coins locked to a public key (NUT-11)."""

from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from conftest import Wallets
from marks import KnownBugError, known_bug
from proxy import running_proxy
from test_own_wallet import tallow_wallet
from wallets import STOCK_WALLETS, CashuTs, Nutshell, Wallet, WalletError

# The bank's code, cdk-cli's name for it, or a wallet's own complaint that it cannot sign.
NOT_UNLOCKED = r"(?i)\b10001\b|token not verified|witness|signature"
# Nutshell's locks expire, after which anyone may spend the coin. So a thief's swap is early, not wrong.
NOT_YET = r"not yet: a locktime has not passed"


@pytest.mark.parametrize("payee_kind", STOCK_WALLETS)
@pytest.mark.parametrize("payer_kind", STOCK_WALLETS)
def test_only_the_payee_receives_locked_coins(
    wallets: Wallets, payer_kind: type[Wallet], payee_kind: type[Wallet]
) -> None:
    payer, payee, thief = wallets.funded(payer_kind, 100), wallets.empty(payee_kind), wallets.empty(payee_kind)
    token = payer.send(37, lock_to=payee.public_key())

    thief.public_key()
    with pytest.raises(WalletError, match=f"{NOT_UNLOCKED}|{NOT_YET}" if payer_kind is Nutshell else NOT_UNLOCKED):
        thief.receive(token)

    payee.receive(token)
    assert (payer.balance(), payee.balance(), thief.balance()) == (63, 37, 0)


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_the_bank_refuses_a_signature_by_the_wrong_key(wallets: Wallets, kind: type[Wallet]) -> None:
    """A stock wallet without the key gives up or sends no witness, so this thief is made to send one."""
    payee, thief = wallets.empty(kind), wallets.empty(CashuTs)
    token = wallets.funded(kind, 100).send(37, lock_to=payee.public_key())

    with pytest.raises(WalletError, match=NOT_YET if kind is Nutshell else r"refused by the bank with code 10001"):
        thief.receive_with_own_signature(token)

    payee.receive(token)
    assert (payee.balance(), thief.balance()) == (37, 0)


def test_the_bank_accepts_that_signature_by_the_right_key(wallets: Wallets) -> None:
    """The control for the test above: the thief's witness is wrong only in its key."""
    payee = wallets.empty(CashuTs)
    payee.receive_with_own_signature(wallets.funded(CashuTs, 100).send(37, lock_to=payee.public_key()))
    assert payee.balance() == 37


@known_bug("trail-22, kc-10")
def test_nutshell_loses_nothing_with_the_reply_to_a_locked_payment(wallets: Wallets, tmp_path: Path) -> None:
    with running_proxy(wallets.bank) as proxy:
        shop = partial(tallow_wallet, tmp_path)
        payer = Nutshell(wallets.folders.mktemp("payer"), proxy.url)
        # A stock wallet goes to the URL in its token, so this one must name the proxy.
        shop("init", "--url", proxy.url)
        shop("receive", wallets.bank.issue(4096))
        payer.receive(shop("send", "4096", "--order=new"))

        proxy.losing.set()
        with suppress(WalletError):
            shop("receive", payer.send(1000, lock_to=shop("keys").split()[1]), "--locked-to-key=1000")
        assert not proxy.losing.is_set(), "no reply was lost"

        payer.restore()
        if (left := payer.balance() + int(shop("balance").split()[0])) != 4096:
            raise KnownBugError(f"payer and payee have {left} of 4096")
