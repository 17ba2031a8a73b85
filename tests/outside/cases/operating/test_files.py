import tempfile
from pathlib import Path

from ferro import Network, Tx, coin, until
from signing import command, save, succeeds
from verdicts import asserting_case, in_ci

MARK = "\ufeff".encode()


@in_ci
@asserting_case
def file_backup_with_a_byte_order_mark_is_restored_whole():
    """The mark stands before the first record, which is the best package."""
    with tempfile.TemporaryDirectory() as folder:
        best, other, path = Tx([coin(0)], 90_000), Tx([coin(1)], 500), Path(folder, "backup")
        with Network() as (node,):
            node.accept(best), node.accept(other)
            succeeds("packages", "backup", path, node=node)
        path.write_bytes(MARK + path.read_bytes())
        with Network() as (node,):
            status, text = command("packages", "restore", path, node=node)
            until(lambda: node.holds(other), "the second record")
            assert status == 0 and node.holds(best), f"the best is pooled: {node.holds(best)}. {text}"


@in_ci
@asserting_case
def file_of_hosts_with_a_byte_order_mark():
    with tempfile.TemporaryDirectory() as folder:
        succeeds("net", "plan", "--hosts", save(folder, "hosts.txt", MARK + b"127.0.0.2\r\n127.0.0.3\r\n"), "--plan", Path(folder, "plan.toml"))


@in_ci
@asserting_case
def file_of_hex_with_a_byte_order_mark():
    with Network() as (node,), tempfile.TemporaryDirectory() as folder:
        tx = Tx([coin(0)], 500)
        assert tx.txid in succeeds("rpc", "sendrawtransaction", f"@{save(folder, 'tx.hex', MARK + tx.hex.encode())}", node=node)


@in_ci
@asserting_case
def file_of_hex_in_lines_of_60():
    """As `xxd -p` writes it. A refusal that names the line break will do."""
    with Network() as (node,):
        tx = Tx([coin(0)], 500)
        lines = "".join(tx.hex[at:at + 60] + "\n" for at in range(0, len(tx.hex), 60))
        status, text = command("rpc", "sendrawtransaction", "@-", node=node, given=lines.encode())
        assert status == 0 or any(clue in text for clue in ("space", "line", "\\n")), text
