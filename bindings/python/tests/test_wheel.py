"""The installed wheel, against a real bank. `bindings/check` runs this, and checks its types with the wheel at hand."""

import copy
import dataclasses
import multiprocessing
import pickle
import shutil
import socket
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tallow_wallet as tallow  # type: ignore[import-not-found, unused-ignore]

from bank import TALLOW, Bank, running_bank


@pytest.fixture(scope="module")
def bank(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bank]:
    with running_bank(tmp_path_factory.mktemp("bank"), "--signer-threads", "1", "--gateway-threads", "1") as bank:
        yield bank


def options(bank: Bank, patience: float = 120) -> tallow.Options:
    return tallow.Options(urls=[bank.url], patience=patience)


def funded(bank: Bank, folder: Path) -> tallow.Wallet:
    wallet = tallow.Wallet.create(str(folder), options(bank))
    assert wallet.receive("funds", bank.issue(100)).amount == 100
    return wallet


def test_a_deposit_a_sale_and_a_withdrawal(bank: Bank, tmp_path: Path) -> None:
    ann, shop = (tallow.Wallet.create(str(tmp_path / name), options(bank)) for name in ["ann", "shop"])
    bank.treasury("deposit", ann.deposit("top-up", 100).request or "", "transfer-1")
    assert ann.renew().status == tallow.Status.DONE

    invoice = shop.invoice("1001", 21, memo="tea")
    assert tallow.inspect(invoice) == tallow.Inspection(kind=tallow.TextKind.INVOICE, amount=21, memo="tea")
    assert shop.receive("1001", ann.pay("tea", invoice).token or "", invoice).state == tallow.State.RECEIVED
    assert ann.settle("tea").state == tallow.State.COLLECTED
    assert shop.withdraw("takings", 21, "DE89").state == tallow.State.WITHDRAWN

    assert [ann.balance().available, shop.balance().available] == [79, 0]
    assert [(entry.kind.name, entry.id) for entry in ann.history(limit=2)] == [("COLLECTED", "tea"), ("SENT", "tea")]


def test_a_lost_token_comes_back_and_is_refused(bank: Bank, tmp_path: Path) -> None:
    ann, bob = funded(bank, tmp_path / "ann"), funded(bank, tmp_path / "bob")
    token = ann.send("tip", 5).token or ""
    assert (ann.settle("tip").state, ann.balance().available) == (tallow.State.BACK, 100)
    assert bob.receive("tip", token).status == tallow.Status.REFUSED


def test_a_wrong_argument_gives_a_typed_error_and_changes_nothing(bank: Bank, tmp_path: Path) -> None:
    ann = funded(bank, tmp_path)
    before = ann.balance(), ann.history()
    with pytest.raises(tallow.WalletError.InvalidArgument):
        ann.send("new", 0)
    with pytest.raises(ValueError, match="u64"):
        ann.send("new", -1)
    with pytest.raises(tallow.WalletError.InsufficientFunds, match="needs 101 sat"):
        ann.send("new", 101)
    with pytest.raises(tallow.WalletError.IdConflict):
        ann.send("funds", 1)
    with pytest.raises(tallow.WalletError.InvalidToken):
        ann.receive("new", "cashuBnonsense")
    with pytest.raises(tallow.WalletError.InvalidInvoice):
        ann.pay("new", "nonsense")
    with pytest.raises(tallow.WalletError.Busy):
        tallow.Wallet.open(str(tmp_path), options(bank, patience=0))
    with pytest.raises(tallow.WalletError.NoWallet):
        tallow.Wallet.open(str(tmp_path / "none"), options(bank))
    assert (ann.balance(), ann.history()) == before


def test_threads_take_turns(bank: Bank, tmp_path: Path) -> None:
    ann = funded(bank, tmp_path)
    with ThreadPoolExecutor(4) as pool:
        tokens = set(pool.map(lambda order: ann.send(order, 10).token, "abab"))
    assert (len(tokens), ann.balance().available) == (2, 80)


def test_a_forked_child_leaves_the_wallet_alone(bank: Bank, tmp_path: Path) -> None:
    ann = funded(bank, tmp_path)

    def pay() -> None:
        with pytest.raises(tallow.WalletError.Busy):
            ann.send("tip", 5)
        ann.close()

    before = (tmp_path / "wallet.redb").read_bytes()
    child = multiprocessing.get_context("fork").Process(target=pay)
    child.start()
    child.join()
    assert (child.exitcode, (tmp_path / "wallet.redb").read_bytes() == before) == (0, True)
    assert ann.send("tip", 7).status == tallow.Status.DONE
    ann.close()
    assert tallow.Wallet.open(str(tmp_path), options(bank)).balance().available == 93


def test_a_child_that_is_forked_during_another_threads_call_gets_busy(bank: Bank, tmp_path: Path) -> None:
    funded(bank, tmp_path).close()
    with socket.create_server(("127.0.0.1", 0)) as silent, ThreadPoolExecutor(1) as pool:
        line = tallow.Options(urls=[f"http://127.0.0.1:{silent.getsockname()[1]}"], patience=2)
        ann = tallow.Wallet.open(str(tmp_path), line)

        def look() -> None:
            with pytest.raises(tallow.WalletError.Busy):
                ann.balance()
            ann.close()

        pool.submit(ann.renew)
        silent.settimeout(120)
        with silent.accept()[0]:
            child = multiprocessing.get_context("fork").Process(target=look)
            child.start()
        child.join(120)
        status = child.exitcode
        if status is None:
            child.kill()
        assert status == 0


def test_a_wallet_refuses_to_be_copied_since_the_copy_would_free_it(bank: Bank, tmp_path: Path) -> None:
    @dataclasses.dataclass
    class User:
        wallet: tallow.Wallet

    ann = User(funded(bank, tmp_path))
    with pytest.raises(TypeError, match="cannot be copied"):
        dataclasses.asdict(ann)
    duplicators: list[Callable[[object], object]] = [copy.copy, copy.deepcopy, pickle.dumps]
    for duplicate in duplicators:
        with pytest.raises(TypeError, match="cannot be copied"):
            duplicate(ann.wallet)
    assert ann.wallet.balance().available == 100


def test_the_command_opens_the_folder_and_the_words_restore_it(bank: Bank, tmp_path: Path) -> None:
    ann = funded(bank, tmp_path / "ann")
    words = ann.words() or ""
    ann.close()
    command = [str(TALLOW), "wallet", "--wallet", str(tmp_path / "ann"), "send", "21", "--order", "tip"]
    token = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    shutil.rmtree(tmp_path / "ann")

    restored = tallow.Wallet.restore(str(tmp_path / "ann"), options(bank), words)
    assert (restored.balance().available, restored.send("tip", 21).token) == (79, token)


def test_printed_options_hide_the_storage_key_and_passwords() -> None:
    secret = tallow.Options(urls=["https://ann:hunter2@bank.example"], storage_key="5a" * 32)
    assert "bank.example" in str(secret)
    assert "5a" * 32 not in f"{secret} {secret!r}"
    assert "hunter2" not in f"{secret} {secret!r}"


def test_an_encrypted_folder_opens_only_with_its_key(bank: Bank, tmp_path: Path) -> None:
    def with_key(key: str | None) -> tallow.Options:
        return tallow.Options(urls=[bank.url], patience=120, storage_key=key)

    ann = tallow.Wallet.create(str(tmp_path), with_key("5a" * 32))
    assert ann.receive("funds", bank.issue(100)).amount == 100
    words = ann.words() or ""
    ann.close()
    assert words.encode() not in (tmp_path / "wallet.redb").read_bytes()
    for key in [None, "5b" * 32, "password"]:
        with pytest.raises(tallow.WalletError.InvalidKey):
            tallow.Wallet.open(str(tmp_path), with_key(key))
    assert tallow.Wallet.open(str(tmp_path), with_key("5a" * 32)).balance().available == 100
