"""The mark of a test that is expected to fail. CONTRIBUTING.md has the rules."""

import pytest


class KnownBugError(Exception):
    """The marked bug has shown. Any other exception fails the test, and so does none."""


def known_bug(ids: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=f"known bug: {ids}", raises=KnownBugError, strict=True)
