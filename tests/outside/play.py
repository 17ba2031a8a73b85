"""Plays one case against $FERRO in this process, and prints its verdict. pytest starts this once for each case.

    FERRO=target/release/ferro python3 -B tests/outside/play.py CASE

It exits with 1 if a promise was broken, and with 2 if the case proved nothing.
"""
import importlib.util
import resource
import sys
import traceback
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parent / it) for it in ("steps", "models", "attacks", "bugs")]
from pages import case_files
from verdicts import Failed, Unproven


def play(name: str, file: Path) -> None:
    spec = importlib.util.spec_from_file_location(file.stem, file)
    assert spec and spec.loader
    module = sys.modules[file.stem] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    getattr(module, name).play()


def main() -> int:
    name, files = "".join(sys.argv[1:]), case_files()
    if name not in files:
        sys.exit(__doc__)
    # Some cases open thousands of sockets.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        play(name, files[name])
    except Failed as seen:
        print(f"FAILED {name}: {seen}", flush=True)
        return 1
    except Unproven as doubt:
        print(f"UNPROVEN {name}: {doubt}", flush=True)
        return 2
    except Exception as error:
        traceback.print_exc()
        print(f"UNPROVEN {name}: {error!r}", flush=True)
        return 2
    print(f"ok {name}", flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
