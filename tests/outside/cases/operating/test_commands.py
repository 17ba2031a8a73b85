"""The flags of the commands that call a server."""
import subprocess

from ferro import Tx, coin
from harness import FERRO, Net, need, wait
from storage import is_healthy, pair, state
from verdicts import reporting_case


@reporting_case
def command_does_not_ignore_the_password_that_it_is_given(is_trigger: bool) -> str | None:
    """Alice's package is abandoned with `--auth` and her password. The trigger is to name the gateway by `--config`, and not by `--url`."""
    with Net(relays=2) as (builder, relay, gateway):
        pair(builder, relay)
        (gateway.dir / "accounts.toml").write_text('[alice]\nid = 1\npassword = "secret"\n')
        (file := gateway.dir / "gateway.toml").write_text(
            f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "user:password"\naccounts = "accounts.toml"\ncopies = 1\n'
            f'[[nodes]]\nrpc = "http://127.0.0.1:{relay.rpc_port}"\nauth = "user:password"\n')
        gateway.process = subprocess.Popen([FERRO, "gateway", "--config", file], stderr=subprocess.DEVNULL)
        wait(lambda: is_healthy(gateway), "the gateway")
        by_url, tx = ["--url", f"http://127.0.0.1:{gateway.rpc_port}"], Tx([coin(1)], 1_000)

        def as_alice(target: list[str], *words: str) -> subprocess.CompletedProcess[str]:
            return subprocess.run([FERRO, "rpc", *target, "--auth", "alice:secret", *words], capture_output=True, text=True)
        need("success" in as_alice(by_url, "submitpackage", f'["{tx.hex}"]').stdout, "her package was refused")
        result = as_alice(["--config", str(file)] if is_trigger else by_url, "abandonpackage", tx.txid)
        found = state(gateway, tx)
        return None if result.returncode or found == -5 else f"the abandonment exits 0, and her package is still {found}"
