"""Accounts, gateways and commands, as an operator sets them up."""
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

import harness
from common import group_of, hexes
from ferro import RpcError, Tx, coin
from harness import Node, need, wait
from providers import Client
from storage import point

ACCOUNTS = '[alice]\nid = 1\npassword = "first"\n[bob]\nid = 2\npassword = "second"\n'
ALICE, BOB, WALLET, OPERATOR = "alice:first", "bob:second", "wallet:third", "user:password"


def tried(call: Any) -> Any:
    """The result, or the error."""
    try:
        return call()
    except (RpcError, OSError) as error:
        return error


def is_healthy(server: Node) -> bool:
    with suppress(OSError):
        return server.health()[1]["status"] == "ok"
    return False


def configure(node: Node, builder: Node, settings: str = "", has_accounts: bool = True) -> Node:
    """Writes a relay's files and starts it, with a wallet's password and perhaps the accounts."""
    (node.dir / "accounts.toml").write_text(ACCOUNTS)
    rpc = f'wallet_auth = "{WALLET}"\n' + 'accounts = "accounts.toml"\n' * has_accounts
    start = node.again
    node.again = lambda: node
    node.start(addnode=[builder], settings=settings)
    del node.again
    file = node.dir / "node.toml"
    file.write_text(file.read_text().replace("[rpc]\n", "[rpc]\n" + rpc))
    return start()


def start_members(members: list[Node], builder: Node, settings: str = "") -> None:
    for member in members:
        configure(member, builder, group_of(members) + settings, has_accounts=False)
    wait(lambda: all(map(is_healthy, members)), "the group", 40)


def run_gateway(gateway: Node) -> Node:
    with open(gateway.dir / "log", "a") as log:
        gateway.process = subprocess.Popen([harness.FERRO, "gateway", "--config", gateway.dir / "node.toml"], stdout=log, stderr=log)
    return gateway


def gateway_for(members: list[Node], auth: str = OPERATOR, has_accounts: bool = True) -> Node:
    net = members[0].net
    gateway = Node(net, f"gateway-{len(net.closers)}")
    (gateway.dir / "accounts.toml").write_text(ACCOUNTS)
    (gateway.dir / "node.toml").write_text(
        f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "{OPERATOR}"\nwallet_auth = "{WALLET}"\ncopies = {len(members) // 2 + 1}\n'
        + 'accounts = "accounts.toml"\n' * has_accounts
        + "".join(f'[[nodes]]\nrpc = "http://127.0.0.1:{it.rpc_port}"\nauth = "{auth}"\n' for it in members))
    net.closers.append(gateway.kill)
    run_gateway(gateway)
    wait(lambda: is_healthy(gateway), "the gateway", 30)
    return gateway


def command(server: Node, *words: str | Path, timeout: float = 120) -> tuple[int, str]:
    """The exit code of a command against this server, and all that it printed."""
    result = subprocess.run([harness.FERRO, *words, "--config", server.dir / "node.toml"], capture_output=True, text=True, timeout=timeout)
    return result.returncode, (result.stdout + result.stderr).strip()


def timed_close(channel: int, sequence: int, locktime: int) -> list[Tx]:
    """One state of the channel in that genesis coin: its commitment, and a child that waits for `locktime`."""
    commitment = Tx([coin(channel)], 300 + sequence, outputs=2)
    return [commitment, Tx([commitment.out(0)], 2_000, locktime=locktime)]


def arm_state(client: Client, channel: int, sequence: int, state: list[Tx]) -> str:
    return client.armpackage(hexes(state), point(channel), slot=f"channel-{channel}", sequence=sequence)["package_msg"]


def succeed(server: Node, *words: str | Path) -> str:
    code, said = command(server, *words)
    need(code == 0, f"`{' '.join(map(str, words[:2]))}` failed: {said[-300:]}")
    return said
