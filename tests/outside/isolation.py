"""Runs one black-box case by itself: in a session of its own and, where that is allowed, a network namespace."""
import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 600
NAMESPACE = ["unshare", "-n" if os.geteuid() == 0 else "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


class Isolation:
    def __init__(self) -> None:
        allowed = subprocess.run([*NAMESPACE, "true"], capture_output=True, check=False).returncode == 0
        self.prefix = NAMESPACE if allowed else []

    def verdict(self, player: Sequence[str], case: str) -> str:
        """The case's line, which begins with `ok`, `FAILED` or `UNPROVEN`."""
        output = output_of([*player, case])
        line = re.search(rf"^(ok|FAILED|UNPROVEN) {case}(:.*)?$", output, re.MULTILINE)
        return line[0] if line else f"UNPROVEN {case}: no verdict. {output.strip()[-200:]}"


def output_of(command: list[str]) -> str:
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
        with suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE_S)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        output.seek(0)
        return output.read()
