"""The sample for HAProxy, with the real program. Only its ports are changed."""
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from clients import Electrum, Pay, Wallet, script, scripthash
from ferro import RpcError, coin
from harness import FERRO, Net, Node, free_port, happens, need, wait
from verdicts import reporting_case

SAMPLE = Path(__file__).resolve().parents[4] / "deploy/haproxy.cfg"


class Monitored(Electrum):
    """A server with a fixed port for `/health`, which takes the PROXY protocol."""

    def __init__(self, node: Node) -> None:
        super().__init__(node.net, node)
        self.monitor_port = free_port()
        (self.dir / "electrum.toml").write_text(
            f'url = "http://127.0.0.1:{node.rpc_port}"\nauth = "user:password"\ndir = "index"\nlisten = "127.0.0.1:{self.port}"\n'
            f'proxies = ["127.0.0.1"]\n[monitor]\nlisten = "127.0.0.1:{self.monitor_port}"\n')
        self.command = [FERRO, "electrum", "--config", self.dir / "electrum.toml"]

    def is_well(self) -> bool:
        return subprocess.run([FERRO, "status", "--config", self.dir / "electrum.toml"], capture_output=True).returncode == 0


class Balancer:
    """It runs with a master process, as under its own systemd unit."""

    def __init__(self, net: Net, one: Monitored, two: Monitored) -> None:
        self.port, file = free_port(), net.dir / "haproxy.cfg"
        ports = {"60400": self.port, "60411": one.port, "60413": one.monitor_port, "60421": two.port, "60423": two.monitor_port}
        file.write_text(re.sub(r"604\d\d", lambda it: str(ports[it[0]]), SAMPLE.read_text()))
        self.process = subprocess.Popen(["haproxy", "-W", "-db", "-n", "500", "-f", file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        net.closers.append(lambda: (self.process.terminate(), self.process.wait()))
        wait(lambda: self.height() is not None, "HAProxy")
        time.sleep(2)  # for its first checks

    def reload(self) -> None:
        """What `systemctl reload haproxy` does."""
        self.process.send_signal(signal.SIGUSR2)
        children = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children")
        wait(lambda: len(children.read_text().split()) == 2, "a new worker beside the old one", 5)
        time.sleep(2)

    def height(self) -> int | None:
        with suppress(OSError, RpcError), Wallet(self) as wallet:
            return int(wallet.call("blockchain.headers.subscribe", timeout=2)["height"])
        return None


@reporting_case
def balancer_cuts_wallets_off_from_a_failed_server_after_a_reload(is_trigger: bool) -> str | None:
    """Server one freezes, and a cheat confirms. The trigger is that HAProxy was reloaded earlier, with its file unchanged."""
    need(shutil.which("haproxy"), "it needs HAProxy")
    net = Net()
    with net as (builder,):
        builder.start().reaches(0).block(funding := Pay([coin(1)], 500, [script(1)]))
        one, two = (Monitored(builder).start() for _ in range(2))
        wait(lambda: one.is_well() and two.is_well(), "both servers")
        front = Balancer(net, one, two)
        wallets = [Wallet(front) for _ in range(4)]
        need(all(it.call("blockchain.scripthash.subscribe", scripthash(script(1))) for it in wallets), "the wallets did not sync")
        if is_trigger:
            front.reload()
        one.process.send_signal(signal.SIGSTOP)
        builder.block(Pay([funding.out(0)], 500, [script(2)]))
        if happens(lambda: all(it.statuses or it.is_closed for it in wallets), 45):
            need(any(it.is_closed for it in wallets), "no wallet was at server one")
            return None
        deaf = sum(not (it.statuses or it.is_closed) for it in wallets)
        return f"45 s after the cheat confirmed, {deaf} of 4 wallets are neither told nor cut off. A newcomer sees height {front.height()}"
