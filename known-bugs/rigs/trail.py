"""Adds to pocket.py: snapshots of a wallet, and commands that are killed as they exit."""

import os
import shutil

from pocket import Wallet

KILLED_AT_EXIT = "strace", "-f", "-o", "/dev/null", "-e", "trace=exit_group", "-e", "inject=exit_group:signal=KILL"


def snapshot(wallet):
    """A snapshot of a disk keeps its files' dates of birth. So the original folder is set aside, and a copy goes on in its place."""
    kept = Wallet(wallet.name + "-snapshot")
    os.rename(wallet.name, kept.name)
    shutil.copytree(kept.name, wallet.name)
    return kept
