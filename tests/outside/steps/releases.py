"""Running an earlier release, which FERRO_LAST names. Beside newer members of a group, that must be d8508d99."""
import os
from collections.abc import Iterator
from contextlib import contextmanager

import harness


@contextmanager
def last_release() -> Iterator[None]:
    """The nodes that start meanwhile run that program."""
    harness.need("FERRO_LAST" in os.environ, "FERRO_LAST is not set")
    new, harness.FERRO = harness.FERRO, os.environ["FERRO_LAST"]
    try:
        yield
    finally:
        harness.FERRO = new
