"""Running an earlier release, which FERRO_LAST names. It links only to its own kind, so upgrade its builders too."""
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
