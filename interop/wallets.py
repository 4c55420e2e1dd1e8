"""One small adapter for each stock wallet. Every operation is a new process, so all state is the wallet's own."""

import hashlib
import json
import re
import shutil
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path

from bank import PATIENCE_SECONDS

HERE = Path(__file__).parent
TOOLS = HERE / ".tools"
TOKEN = r"(cashuB[\w=-]+)"
PUBLIC_KEY = r"\b(0[23][0-9a-f]{64})\b"


class WalletError(Exception):
    """A wallet's command failed. The message is all that it printed."""


class Wallet(ABC):
    """A wallet with a folder of its own, which knows one bank."""

    def __init__(self, folder: Path, url: str) -> None:
        self.folder = folder
        self.url = url

    @abstractmethod
    def receive(self, token: str) -> None:
        """Swaps the token's coins for the wallet's own, signing for those that are locked to its key."""

    @abstractmethod
    def send(self, amount: int, lock_to: str | None = None) -> str:
        """Returns a token of that amount, locked to a public key if one is given."""

    @abstractmethod
    def pay_request(self, request: str) -> None:
        """Pays a NUT-18 request, and posts the token to its payee."""

    @abstractmethod
    def balance(self) -> int:
        """Returns what the wallet believes that it can spend."""

    @abstractmethod
    def public_key(self) -> str:
        """Returns a key to which others can lock coins for this wallet."""

    @abstractmethod
    def restore(self) -> None:
        """Deletes everything but the seed, then recovers the coins from the bank."""

    @abstractmethod
    def restore_from(self, words: str) -> None:
        """Becomes the wallet with these BIP-39 words, and recovers its coins from the bank."""

    @abstractmethod
    def _command(self) -> list[str]:
        """Returns the start of every command line."""

    def export(self) -> str:
        """Returns a token of all its coins with their DLEQ proofs, made without a swap."""
        return self.send(self.balance())

    def _run(self, *arguments: str, typed: str = "") -> str:
        # An environment of its own keeps the user's settings, .env files and proxies away from the wallet.
        # Without MINT_URL, Nutshell would default to a public mint.
        done = subprocess.run(
            [*self._command(), *arguments],
            cwd=self.folder,
            env={"HOME": str(self.folder), "MINT_URL": self.url},
            input=typed,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=PATIENCE_SECONDS,
        )
        if done.returncode != 0:
            raise WalletError(done.stdout)
        return done.stdout

    def _wipe(self) -> None:
        shutil.rmtree(self.folder)
        self.folder.mkdir()


class CashuTs(Wallet):
    """The cashu-ts library, behind the command line in cashu-ts/driver.ts."""

    def receive(self, token: str) -> None:
        self._run("receive", token)

    def receive_with_own_signature(self, token: str) -> None:
        """Signs for locked coins whatever their lock says, which no stock wallet does by itself."""
        self._run("receive-with-own-signature", token)

    def skip_counters(self, count: int) -> None:
        """Leaves that many counters unused, in each keyset that it has used."""
        file = self.folder / "wallet.json"
        saved = json.loads(file.read_text())
        saved["counters"] = {keyset: counter + count for keyset, counter in saved["counters"].items()}
        file.write_text(json.dumps(saved))

    def mint_quote(self, amount: int) -> tuple[str, str]:
        """Returns a quote that is locked to the wallet's key, and the request that pays it."""
        quote, request = self._run("mint-quote", str(amount)).split()
        return quote, request

    def mint(self, amount: int, quote: str) -> None:
        """Turns a paid quote into coins."""
        self._run("mint", str(amount), quote)

    def melt_all(self, amount: int, destination: str) -> str:
        """Melts every coin and keeps the change. Returns the quote's state."""
        return self._run("melt-all", str(amount), destination).strip()

    def withdraw(self, amount: int, destination: str) -> str:
        """Melts, and returns the quote that mints the money back if the payout is rejected."""
        return self._run("withdraw", str(amount), destination).strip()

    def melt(self, amount: int, destination: str) -> list[str]:
        """Returns the quote's state, as the melt's answer and then a later query give it."""
        return self._run("melt", str(amount), destination).split()

    def send(self, amount: int, lock_to: str | None = None) -> str:
        return _find(TOKEN, self._run("send", str(amount), *([lock_to] if lock_to else [])))

    def pay_request(self, request: str) -> None:
        self._run("pay-request", request)

    def balance(self) -> int:
        return int(self._run("balance"))

    def public_key(self) -> str:
        return _find(PUBLIC_KEY, self._run("public-key"))

    def restore(self) -> None:
        (self.folder / "wallet.json").unlink()
        self._run("restore")

    def restore_from(self, words: str) -> None:
        self._wipe()
        (self.folder / "seed").write_bytes(hashlib.pbkdf2_hmac("sha512", words.encode(), b"mnemonic", 2048))
        self._run("restore")

    def export(self) -> str:
        return _find(TOKEN, self._run("export"))

    def _command(self) -> list[str]:
        return [str(TOOLS / "node/bin/node"), "--no-warnings", str(HERE / "cashu-ts/driver.ts"), self.url]


class Nutshell(Wallet):
    """Nutshell's `cashu` command."""

    def receive(self, token: str) -> None:
        self._run("receive", token)

    def send(self, amount: int, lock_to: str | None = None) -> str:
        return _find(TOKEN, self._run("send", str(amount), *(["--lock", f"P2PK:{lock_to}"] if lock_to else [])))

    def pay_request(self, request: str) -> None:
        # It exits with 0 whatever the payee says.
        printed = self._run("pay", request)
        if "Done (Status: 200)" not in printed:
            raise WalletError(printed)

    def balance(self) -> int:
        return int(_find(r"(?m)^Balance: (\d+) sat$", self._run("balance")))

    def public_key(self) -> str:
        return _find(PUBLIC_KEY, self._run("lock", "p2pk"))

    def restore(self) -> None:
        self.restore_from(_find(r"Mnemonic:\n - (.+)", self._run("info", "--mnemonic")))

    def restore_from(self, words: str) -> None:
        self._wipe()
        self._run("restore", typed=f"{words}\n")

    def export(self) -> str:
        return _find(TOKEN, self._run("send", str(self.balance()), "--dleq"))

    def _command(self) -> list[str]:
        return [str(TOOLS / "nutshell/bin/cashu"), "--yes", "--host", self.url]


class CdkCli(Wallet):
    """The Cashu Development Kit's `cdk-cli` command."""

    def receive(self, token: str) -> None:
        self._run("receive", "--allow-untrusted", token)

    def mint(self, amount: int, quote: str) -> None:
        """Turns a paid quote into coins, even if it did not take that quote."""
        self._run("mint", self.url, str(amount), "--method", "treasury", "--quote-id", quote)

    def deposit(self, amount: int, pay: Callable[[str], None]) -> None:
        """Takes a quote, hands its request to `pay`, and then mints it."""
        mint = ["mint", self.url, "--method", "treasury"]
        # The command waits for the payment, so the first run is told to give up.
        try:
            quoted = self._run(*mint, str(amount), "--wait-duration", "1")
        except WalletError as gave_up:
            quoted = str(gave_up)
        pay(_find(r"Please pay: (\S+)", quoted))
        self._run(*mint, "--quote-id", _find(r"Quote: id=([^,]+)", quoted))

    def send(self, amount: int, lock_to: str | None = None) -> str:
        lock = ["--pubkey", lock_to] if lock_to else []
        return _find(TOKEN, self._run("send", "--mint-url", self.url, "--amount", str(amount), *lock))

    def pay_request(self, request: str) -> None:
        self._run("pay-request", request, "--yes", "--max-method-fee=0", f"--max-total-amount={self.balance()}")

    def balance(self) -> int:
        # An empty wallet prints no total.
        total = re.search(r"Total balance across all wallets: (\d+) sat", self._run("balance"))
        return int(total[1]) if total else 0

    def public_key(self) -> str:
        return _find(PUBLIC_KEY, self._run("generate-public-key", "--mint-url", self.url))

    def restore(self) -> None:
        self.restore_from((self.folder / "seed").read_text())

    def restore_from(self, words: str) -> None:
        self._wipe()
        (self.folder / "seed").write_text(words)
        self._run("restore", self.url)

    def _command(self) -> list[str]:
        return [str(TOOLS / "cdk-cli/bin/cdk-cli"), "--non-interactive", "--work-dir", str(self.folder)]


STOCK_WALLETS: list[type[Wallet]] = [CashuTs, Nutshell, CdkCli]


def _find(pattern: str, printed: str) -> str:
    found = re.search(pattern, printed)
    assert found, f"expected {pattern} in:\n{printed}"
    return found[1]
