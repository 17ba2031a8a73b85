"""What streams, servers and the command line tell their clients."""
import http.client
import json
import subprocess

from connectors_cases import Electrum, Pay, Wallet, code, outcome, script, served, start_gateway
from harness import CASES, FERRO, Net, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of connectors_cases


def stream(node, last_id=""):
    """The id at which it begins, and its events."""
    connection = http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=60)
    connection.request("GET", "/events", headers={"Authorization": "Basic dXNlcjpwYXNzd29yZA==", "Last-Event-ID": last_id})
    lines = iter(connection.getresponse().readline, b"")
    first_id = next(line[3:].strip() for line in lines if line.startswith(b"id:"))
    return first_id, (json.loads(line[5:]) for line in lines if line.startswith(b"data:"))


@case
def bumps_of_one_rival_push_no_event_out_of_the_log():
    with Net() as [node]:
        node.start().reaches(0)
        gateway, coins = start_gateway([node]), [coin(n) for n in range(90)]
        starts, (_, live) = [(it, stream(it)[0]) for it in (node, gateway)], stream(gateway)
        [node.accept(Tx([it], 1_000)) for it in coins]
        for bump in range(1, 13):
            node.sendrawtransaction((rival := Tx([*coins, coin(99)], 2_000_000 * bump, pad=80_000)).hex, 0)
            heard = next(it for it in live if it["event"] == "missed" or rival.hex in it.get("by", []))
            promise(heard["event"] != "missed", "a listener has missed events")
        for server, first_id in starts:
            first = next(it for it in stream(server, first_id)[1] if it["event"] in ("missed", "displaced"))
            promise(first["event"] == "displaced", f"a client that reconnects to {server.dir.name} is told {first}")


@case
def a_gateway_does_not_stop_for_a_call_that_a_node_refuses():
    with Net() as [node]:
        gateway = start_gateway([node.start().reaches(0)])
        need(code(outcome(node.__getattr__("stop"), "now")) == -32602, "the node took it")
        codes = [code(outcome(gateway.__getattr__(method), "now")) for method in ("getstatus", "stop")]
        promise(codes == [-32602] * 2, f"the errors were {codes}")


@case
def the_command_line_refuses_an_argument_that_is_given_twice():
    with Net() as [node]:
        node.start().reaches(0)
        command = [FERRO, "rpc", "--url", f"http://127.0.0.1:{node.rpc_port}", "--auth", "user:password", "gettxout", coin(0).txid, "n=0"]
        once, twice = (subprocess.run(command + more, capture_output=True, check=False).returncode for more in ([], ["n=5"]))
        need(once == 0, "the control failed")
        promise(twice != 0, "it took one of the two values")


@case
def the_fee_histogram_follows_a_lighter_witness():
    with served() as (builder, relay, _), Wallet(Electrum(builder.net, builder).start().reaches(0)) as wallet:
        def vbytes():
            return sum(size for _, size in wallet.call("mempool.get_fee_histogram"))
        heavy, light = (Pay([coin(0)], 50_000, [script(1)], witness_pad=pad) for pad in (9_000, 0))
        builder.sendrawtransaction(heavy.hex)
        wait(lambda: vbytes() == heavy.vsize, "the heavy twin")
        relay.accept(light)
        wait(lambda: builder.getrawtransaction(light.txid) == light.hex, "the swap")
        promise(happens(lambda: vbytes() == light.vsize, 10), f"it has {vbytes()} vbytes, and the pool {light.vsize}")


if __name__ == "__main__":
    run_cases()
