"""Members that lose a log or are restored to, and proxies in front of members."""

import http.client
import http.server
import shutil

from groups_cases import Group, outcome, role, state
from harness import CASES, case, free_port, happens, need, promise, run_cases, spawn, wait
from storage_cases import start_after
from ferro import RpcError, Tx, coin

CASES.clear()  # those of groups_cases


def resume(group):
    """Resumes the group without one member. Returns the leader, and that member."""
    leader, restarted, silent = group.settled()
    silent.kill()
    restarted.kill()
    restarted.again().reaches(1)
    wait(lambda: outcome(restarted.resumegroup) is None, "resumegroup")
    return group.leader_first([leader, restarted])[0], silent


@case
def lost_log_is_no_divergence_in_a_group_that_was_once_resumed():
    with Group() as group:
        _, member = resume(group)
        member.again()
        group.is_well()
        txs = [Tx([coin(k)], 100_000, pad=40_000) for k in range(60)]  # so that the log is compacted
        for tx in txs:
            wait(lambda tx=tx: not isinstance(outcome(lambda: group.gateway.accept(tx)), RpcError), "a commit")
        wait(lambda: state(member, txs[-1]) == "pooled", "every copy")
        member.stop()
        shutil.rmtree(member.data / "group")
        told = member.log().count("handing in entries")
        member.again()
        group.is_well()
        promise(member.log().count("handing in entries") == told, "it has handed in its group's own records")


@case
def restore_at_a_resumed_member_does_not_give_up_on_the_silent_one():
    with Group() as group:
        file, unknown = group.builder.dir / "backup", Tx([coin(2)], 1_000)
        group.gateway.accept(Tx([coin(1)], 1_000))
        need(group.settled()[0].command("packages", "backup", file).returncode == 0, "the backup failed")
        leader, _ = resume(group)
        need(state(leader, unknown) == -28, "it was sure before the restore")
        done = leader.command("packages", "restore", "--merge", file)
        need(done.returncode == 0, f"the restore failed: {done.stderr}")
        promise(state(leader, unknown) == -28, "it denies a txid that the silent member may have")


def start_proxy(member, net):
    """Passes requests on, and answers 504 in place of the replies to submissions. Returns its port."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            node = http.client.HTTPConnection("127.0.0.1", member.rpc_port, timeout=10)
            node.request("POST", "/", body, dict(self.headers))
            reply = node.getresponse()
            is_lost = b"submitpackage" in body
            self.send_response_only(504 if is_lost else reply.status)
            for name, value in [] if is_lost else reply.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"Gateway Timeout" if is_lost else reply.read())
            node.close()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Handler)
    server.handle_error = lambda *_: None
    net.closers.append(server.shutdown)
    spawn(server.serve_forever)
    return server.server_port


@case
def proxys_timeout_does_not_pass_for_a_call_that_saved_nothing():
    with Group() as group:
        leader, tx = group.settled()[0], Tx([coin(1)], 1_000)
        for member in group.members:
            wire = group.wires[group.gateway, member]
            wire.target, wire.holds_upto = start_proxy(member, group.net), wire.opened
        wait(lambda: group.gateway.log().count("a node is up") >= 6, "the gateway to connect through the proxies")
        error = outcome(lambda: group.gateway.accept(tx))
        need(state(leader, tx) == "pooled", "the call did not pass the proxies")
        promise(error.code == -20, f"the package is saved, and the wallet was told {error}")


@case
def member_joins_with_an_empty_disk_for_its_group_log():
    for mount, check in ("true", need), ('mount -t tmpfs -o size=30m tmpfs "$0/group"', promise):
        with Group() as group:
            member = group.settled()[1]
            member.stop()
            shutil.rmtree(member.data / "group")
            (member.data / "group").mkdir()
            start_after(member, mount)
            check(happens(lambda member=member: role(member) == "follower", 15), f"it is {role(member)}: {member.health()[1]['warnings']}")


if __name__ == "__main__":
    run_cases()
