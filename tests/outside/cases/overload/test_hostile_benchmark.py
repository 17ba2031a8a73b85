"""The main benchmark's gates. A run needs a release build and 32 idle cores for five minutes, so it is played only if HOSTILE_SEED is set."""
import os
import subprocess

from harness import FERRO, need, promise
from verdicts import case


@case
def hostile_benchmark_passes_its_gates() -> None:
    need("HOSTILE_SEED" in os.environ, "HOSTILE_SEED is not set")
    done = subprocess.run([FERRO, "bench", "--hostile", "--seed", os.environ["HOSTILE_SEED"]], capture_output=True, text=True, check=False)
    promise(done.returncode == 0, " ".join((done.stdout + done.stderr).split())[-400:])
