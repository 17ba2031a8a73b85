"""A temporary directory that is kept if its run fails."""

import contextlib
import shutil
import sys
import tempfile
from collections.abc import Iterator


@contextlib.contextmanager
def directory() -> Iterator[str]:
    path, has_failed = tempfile.mkdtemp(prefix="ferro-"), False
    try:
        yield path
    except (Exception, SystemExit) as error:
        has_failed = not isinstance(error, SystemExit) or bool(error.code)
        raise
    finally:
        if has_failed:
            print(f"The run's files are kept in {path}", file=sys.stderr)
        else:
            shutil.rmtree(path)
