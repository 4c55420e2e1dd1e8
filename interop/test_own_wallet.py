"""Tokens and seed words between `tallow wallet` and wallets that we did not write."""

import subprocess
from functools import partial
from pathlib import Path

import pytest

from bank import TALLOW
from conftest import Wallets
from marks import KnownBugError, known_bug
from wallets import STOCK_WALLETS, CashuTs, Nutshell, Wallet


def tallow_wallet(folder: Path, *arguments: str, status: int = 0) -> str:
    command = [str(TALLOW), "wallet", "--wallet", str(folder), *arguments]
    result = subprocess.run(command, check=False, stdout=subprocess.PIPE, text=True)
    assert result.returncode == status
    return result.stdout.strip()


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_exchanges_tokens_with_a_stock_wallet(wallets: Wallets, kind: type[Wallet], tmp_path: Path) -> None:
    ours = partial(tallow_wallet, tmp_path)
    theirs = wallets.funded(kind, 1024)
    ours("init", "--url", wallets.bank.url)
    assert ours("receive", theirs.send(300)) == "cleared: 300 sat"
    assert ours("receive", f"Here: https://wallet.example/#token={theirs.send(33)} thanks") == "cleared: 33 sat"
    locked = theirs.send(21, lock_to=ours("keys").split()[1])
    assert ours("receive", locked, "--locked-to-key=21") == "cleared: 21 sat"

    token = ours("send", "300", "--order=new")
    unsettled = ours("balance").split()[-1]
    theirs.receive(token)
    theirs.receive(ours("send", "54", "--order", "refund"))
    assert theirs.balance() == 1024
    assert ours("balance") == "0 sat"
    assert ours("settle", unsettled) == "taken: 300 went to a spend that no invoice names"


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_a_stock_wallet_restores_it_from_its_words(wallets: Wallets, kind: type[Wallet], tmp_path: Path) -> None:
    shop, other = partial(tallow_wallet, tmp_path / "shop"), partial(tallow_wallet, tmp_path / "other")
    words = shop("init", "--url", wallets.bank.url)
    other("init", "--url", wallets.bank.url)
    shop("receive", wallets.bank.issue(100))
    other("receive", shop("pay", other("invoice", "40", "--lock", "10m")))

    # Nutshell stops after 50 unused counters, so no unpaid invoice may take any.
    unpaid = [shop("invoice", "31") for _ in range(700)]
    shop("receive", other("pay", unpaid[-1]))
    shop("receive", wallets.bank.issue(5000))

    theirs = wallets.empty(kind)
    theirs.restore_from(words)
    assert theirs.balance() == 5091


@pytest.mark.parametrize("kind", STOCK_WALLETS)
def test_payments_that_were_settled_early_hide_nothing_from_a_restore(
    wallets: Wallets, kind: type[Wallet], tmp_path: Path
) -> None:
    payer, payee = partial(tallow_wallet, tmp_path / "payer"), partial(tallow_wallet, tmp_path / "payee")
    words = payer("init", "--url", wallets.bank.url)
    payee("init", "--url", wallets.bank.url)
    payer("receive", wallets.bank.issue(42 * 1024))
    invoices = [payee("invoice", "1023", "--lock", "1h") for _ in range(42)]
    tokens = [payer("pay", invoice) for invoice in invoices]
    # Each of these waits for its lock, and the payee then wins. None may hold counters meanwhile.
    for invoice in invoices:
        payer("settle", invoice, "--patience", "0s", status=4)
    for token in tokens:
        payee("receive", token)
    payer("receive", wallets.bank.issue(1000))

    theirs = wallets.empty(kind)
    theirs.restore_from(words)
    assert theirs.balance() == 1042


@known_bug("kc-26")
def test_nutshell_restores_the_coins_behind_a_gap_that_nut_13_allows(wallets: Wallets, tmp_path: Path) -> None:
    words = tallow_wallet(tmp_path, "init", "--url", wallets.bank.url)
    owner, theirs = wallets.empty(CashuTs), wallets.empty(Nutshell)
    owner.restore_from(words)
    owner.receive(wallets.bank.issue(100))
    # The unpaid invoices of release 0.4.0 left such gaps.
    owner.skip_counters(200)
    owner.receive(wallets.bank.issue(37))
    owner.restore()
    assert owner.balance() == 137

    theirs.restore_from(words)
    if theirs.balance() == 100:
        raise KnownBugError("the restore stopped at the gap")
    assert theirs.balance() == 137
