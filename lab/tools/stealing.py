"""Takes processor time from running programs, as a busy host takes it from its virtual machines."""

import contextlib
import os
import signal
import time
from pathlib import Path

PERIOD_S = 0.02


def main_cpu_s(pid: int) -> float:
    """What a process's main thread has used."""
    return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e9


def be_punctual() -> None:
    """Has this process go before all others, where that is allowed."""
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))


def allow(pid: int, part: float) -> None:
    """Lets a process run for this part of one period, and stops it for the rest."""
    time.sleep(PERIOD_S * min(1, part))
    if part < 1:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - part))
        os.kill(pid, signal.SIGCONT)
