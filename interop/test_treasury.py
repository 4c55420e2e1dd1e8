"""Money enters and leaves through the `treasury` method."""

import json
import subprocess
import textwrap

import pytest

from conftest import Wallets
from wallets import CashuTs, CdkCli, WalletError


def test_cashu_ts_mints_a_deposit_once_and_melts_to_one_payout(wallets: Wallets) -> None:
    bank, wallet, thief = wallets.bank, wallets.empty(CashuTs), wallets.empty(CashuTs)
    quote, request = wallet.mint_quote(1000)
    for _retry in range(2):
        bank.treasury("deposit", request, "transfer-1")
    with pytest.raises(subprocess.CalledProcessError):
        bank.treasury("deposit", request, "transfer-2")
    with pytest.raises(WalletError):
        thief.mint(1000, quote)
    wallet.mint(1000, quote)
    with pytest.raises(WalletError):
        wallet.mint(1000, quote)
    assert (wallet.balance(), thief.balance()) == (1000, 0)
    deposits = map(json.loads, bank.treasury("deposits", "--after", "0").splitlines())
    assert [(it["amount"], it["request"]) for it in deposits if it["payment"] == "transfer-1"] == [(1000, request)]

    assert wallet.melt(300, "account 1") == ["PAID", "PAID"]
    assert wallet.melt(45, "account 2") == ["PAID", "PAID"]
    assert wallet.balance() == 655

    def feed(after: int) -> list[tuple[int, int, str]]:
        payouts = map(json.loads, bank.treasury("payouts", "--after", str(after)).splitlines())
        return [(payout["number"], payout["amount"], payout["destination"]) for payout in payouts]

    assert feed(0) == [(1, 300, "account 1"), (2, 45, "account 2")]
    assert feed(1) == [(2, 45, "account 2")]
    for _retry in range(2):
        bank.treasury("acknowledge", "1")
    assert feed(1) == [(2, 45, "account 2")]
    assert feed(0) == [(1, 300, "account 1"), (2, 45, "account 2")]


def test_cashu_ts_and_cdk_cli_mint_a_rejected_payout_back(wallets: Wallets) -> None:
    owner, other = wallets.funded(CashuTs, 100), wallets.empty(CdkCli)
    refunds = [owner.withdraw(amount, "not an iban") for amount in (60, 40)]
    for payout in map(json.loads, wallets.bank.treasury("payouts", "--after", "0").splitlines()):
        if payout["destination"] == "not an iban":
            wallets.bank.treasury("reject", str(payout["number"]))
    owner.mint(60, refunds[0])
    other.mint(40, refunds[1])
    with pytest.raises(WalletError):
        owner.mint(40, refunds[1])
    assert (owner.balance(), other.balance()) == (60, 40)


def test_cdk_cli_mints_a_deposit_whose_reference_a_bank_has_reformatted(wallets: Wallets) -> None:
    def pay(request: str) -> None:
        wallets.bank.treasury("deposit", "\r\n".join(textwrap.wrap(request.upper(), 35)), "transfer-3")

    wallet = wallets.empty(CdkCli)
    wallet.deposit(1000, pay)
    assert wallet.balance() == 1000


def test_cashu_ts_takes_change_from_a_melt_and_spends_it(wallets: Wallets) -> None:
    wallet, payee = wallets.funded(CashuTs, 64), wallets.empty(CashuTs)
    assert (wallet.melt_all(31, "account 3"), wallet.balance()) == ("PAID", 33)
    payee.receive(wallet.send(33))
    assert payee.balance() == 33
