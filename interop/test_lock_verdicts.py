"""Compares the bank's verdicts on generated locks and witnesses with those of cashu-ts.

A payee who is offline, or who trades by hash locks, relies on its wallet's verdict. Set LOCK_SEED to try other locks.
"""

import json
import os
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import pytest

from bank import Bank
from wallets import HERE, TOOLS

SEED = os.environ.get("LOCK_SEED", "1")
LOCK_COUNT = 400
PATIENCE_SECONDS = 600
OTHER_KEYSETS = {"a nonce that names another keyset", "a nonce that names no real keyset"}


@dataclass(frozen=True)
class Trial:
    """One witness on one coin."""

    lock: int
    forms: list[str]
    who: str
    swap: dict[str, Any]
    wallet: str
    """`opens`, `shut`, or `malformed` if cashu-ts cannot read the lock."""
    bank: str
    """`opens`, `shut`, or `later` if the witness will do after the locktime."""

    def disagrees(self) -> bool:
        return (self.wallet == "opens") != (self.bank == "opens")


@dataclass(frozen=True)
class Run:
    """All trials, and the names of the forms that a lock can have. See cashu-ts/lock_forms.ts."""

    spellings: set[str]
    oddities: set[str]
    trials: list[Trial]


@pytest.fixture(scope="module")
def run(bank: Bank) -> Run:
    script = [str(TOOLS / "node/bin/node"), "--no-warnings", str(HERE / "cashu-ts/locks.ts")]
    command = [*script, bank.url, SEED, str(LOCK_COUNT), bank.issue(8 * LOCK_COUNT)]
    done = subprocess.run(command, env={}, stdout=subprocess.PIPE, check=True, timeout=PATIENCE_SECONDS)
    printed = json.loads(done.stdout)
    return Run(set(printed["spellings"]), set(printed["oddities"]), [Trial(**each) for each in printed["verdicts"]])


def test_the_locks_have_every_form_and_every_verdict(run: Run) -> None:
    assert {form for trial in run.trials for form in trial.forms} == run.spellings | run.oddities
    assert {(trial.who, trial.bank) for trial in run.trials} >= {
        (who, verdict) for who in ("payer", "anyone") for verdict in ("opens", "shut", "later")
    } | {("payee", "opens"), ("payee", "shut")}


def test_a_sound_lock_gets_the_same_verdict_however_it_is_spelled(run: Run) -> None:
    sound = [trial for trial in run.trials if run.spellings.issuperset(trial.forms)]
    assert [trial for trial in sound if trial.disagrees() or trial.wallet == "malformed"] == []
    assert {trial.bank for trial in sound if trial.who == "payee"} == {"opens"}


def test_a_lock_that_is_shut_to_its_payee_is_shut_to_its_payer(run: Run) -> None:
    """ledger-3, ledger-4. This holds even if cashu-ts would turn the lock away, since another wallet might take it."""
    verdicts = defaultdict[tuple[int, str], set[str]](set)
    for trial in run.trials:
        verdicts[trial.lock, trial.who].add(trial.bank)
    cheats = [trial for trial in run.trials if trial.who == "payer" and trial.bank != "shut"]
    assert [trial for trial in cheats if verdicts[trial.lock, "payee"] != {"opens"}] == []


def test_no_lock_opens_to_a_witness_that_cashu_ts_finds_short(run: Run) -> None:
    opened = [trial for trial in run.trials if trial.bank == "opens" and trial.wallet == "shut"]
    # cashu-ts compares hashes as text, so no preimage fits one in upper case, and no payee would accept it.
    opened = [trial for trial in opened if "data in upper case" not in trial.forms]
    # A payer who holds the refund keys of a moved hash lock signs another message, which cashu-ts does not know.
    assert [trial for trial in opened if trial.who != "payer" or OTHER_KEYSETS.isdisjoint(trial.forms)] == []
