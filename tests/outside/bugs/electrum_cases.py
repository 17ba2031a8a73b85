"""What the Electrum server tells of a refusal, and how it starts on a damaged index."""
from connectors_cases import Pay, Wallet, script, served
from harness import CASES, Tx, case, coin, happens, need, promise, run_cases

CASES.clear()  # those of connectors_cases


@case
def refused_broadcast_package_has_its_quote():
    with served() as (_, _, server), Wallet(server) as wallet:
        package = [Tx([coin(0)], 10).hex]
        refusal = wallet.call("blockchain.transaction.broadcast_package", package, True)["refusal"]
        need(refusal["shortfall_sat"], "the verbose reply has no quote")
        plain = wallet.call("blockchain.transaction.broadcast_package", package)
        promise(plain.get("refusal") == refusal, f"the reply is {plain}")


@case
def index_with_a_damaged_list_of_tables_is_built_again():
    with served() as (builder, _, server):
        builder.block(payment := Pay([coin(0)], 500, [script(1)]))
        server.reaches(1).kill()
        server.start().reaches(1).kill()
        need(not any("building the index again" in line for line in server.lines), "a sound index was built again")
        keyspace = server.dir / "index/electrum-index/keyspaces/1"
        file = keyspace / f"v{int.from_bytes((keyspace / 'current').read_bytes()[:8], 'little')}"
        version = bytearray(file.read_bytes())
        # In the table of contents, a section's position and two lengths come before its name.
        entry = version.rindex(b"level_count") - 18
        version[int.from_bytes(version[entry:entry + 8], "little")] ^= 0x80
        file.write_bytes(version)
        server.start()
        promise(happens(lambda: server.height() == 1, 20), f"the server does not start: {server.lines[:1]}")
        with Wallet(server) as wallet:
            promise([txid for txid, _ in wallet.history(script(1))] == [payment.txid], "the history is not whole")


if __name__ == "__main__":
    run_cases()
