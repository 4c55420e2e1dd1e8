# The generated module has annotations, but type checkers cannot see the kinds of its error.
from typing import ClassVar

from .tallow_wallet import Balance as Balance
from .tallow_wallet import Entry as Entry
from .tallow_wallet import EntryKind as EntryKind
from .tallow_wallet import Inspection as Inspection
from .tallow_wallet import OpenOrder as OpenOrder
from .tallow_wallet import Options as Options
from .tallow_wallet import Outcome as Outcome
from .tallow_wallet import State as State
from .tallow_wallet import Status as Status
from .tallow_wallet import TextKind as TextKind
from .tallow_wallet import Wallet as Wallet
from .tallow_wallet import inspect as inspect

class WalletError(Exception):
    InvalidArgument: ClassVar[type[WalletError]]
    InvalidToken: ClassVar[type[WalletError]]
    InvalidInvoice: ClassVar[type[WalletError]]
    InvalidWords: ClassVar[type[WalletError]]
    InvalidKey: ClassVar[type[WalletError]]
    InsufficientFunds: ClassVar[type[WalletError]]
    IdConflict: ClassVar[type[WalletError]]
    NoSuchPayment: ClassVar[type[WalletError]]
    NoWallet: ClassVar[type[WalletError]]
    WalletExists: ClassVar[type[WalletError]]
    Busy: ClassVar[type[WalletError]]
    Unreachable: ClassVar[type[WalletError]]
    StorageFull: ClassVar[type[WalletError]]
    StorageDenied: ClassVar[type[WalletError]]
    StorageLost: ClassVar[type[WalletError]]
    StorageDamaged: ClassVar[type[WalletError]]
    StorageFailed: ClassVar[type[WalletError]]
