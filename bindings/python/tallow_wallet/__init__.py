"""A Cashu wallet for Tallow. UniFFI generates the inner package, from `library.rs`."""

from typing import NoReturn

from .tallow_wallet import *  # noqa: F403
from .tallow_wallet import Wallet


def _refuse_copy(self: Wallet, protocol: int) -> NoReturn:
    raise TypeError("a Wallet cannot be copied or pickled; share the one object, or open its folder again")


# The generated class holds a bare pointer, and frees it when it is dropped. So a copy would free the original.
# `copy`, `dataclasses.asdict` and `pickle` all go through this method.
Wallet.__reduce_ex__ = _refuse_copy
