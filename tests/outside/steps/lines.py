"""Long and lossy lines between nodes."""
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from harness import Net, need


def start_far_apart(net: Net) -> None:
    """Each node gets an address of its own, and links are as slow as around the world."""
    addresses = {node: f"127.{1 + n}.0.1:{node.port}" for n, node in enumerate(net.nodes)}
    network = f'latency = "world"\nblock_vbytes = {net.block_vbytes}\nblock_interval_s = 0\n'
    network += "".join(f'[[builders]]\nid = "{it.id}"\naddress = "{addresses[it]}"\n' for it in net.builders)
    for n, node in enumerate(net.nodes):
        peers = net.nodes[-1:] if node in net.builders else [net.builders[1 + (3 * n + k) % (len(net.builders) - 1)] for k in range(3)]
        contacts = json.dumps([f"{it.id}@{addresses[it]}" for it in peers])
        (node.dir / "network.toml").write_text(network)
        (node.dir / "node.toml").write_text(f'listen = "{addresses[node]}"\n[rpc]\nauth = "user:password"\n'
                                            f'listen = "127.0.0.1:{node.rpc_port}"\n[peers]\noutbound = 0\naddnode = {contacts}\n')
        node.again()
    [node.reaches(0, 40) for node in net.nodes]


@contextmanager
def losing(address: str, percent: int) -> Iterator[None]:
    """Drops so many of the packets to and from a loopback address, at random. No rate is limited."""
    links = json.loads(subprocess.run(["ip", "-j", "link"], capture_output=True, check=True).stdout)
    need(all(it["ifname"] == "lo" or "UP" not in it["flags"] for it in links), "it needs a network namespace of its own")
    commands = ["ip link set lo mtu 1500 gso_max_segs 1", "nft add table ip lossy", "nft add chain ip lossy in { type filter hook input priority 0 ; }"]
    commands += [f"nft add rule ip lossy in ip {end} {address} numgen random mod 100 < {percent} drop" for end in ("saddr", "daddr")]
    [subprocess.run(it.split(), check=True) for it in commands]
    try:
        yield
    finally:
        subprocess.run("nft delete table ip lossy".split(), check=True)
