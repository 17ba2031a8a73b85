import http.client
import http.server
import json
import shutil
import subprocess

import harness
from common import hexes
from ferro import RpcError, Tx, coin
from groups import Group, is_success, outcome, point, role, rungs_of, state
from harness import Net, Node, free_port, happens, need, promise, spawn, wait
from storage import start_after
from verdicts import case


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


def lead_of(members, builder):
    """Starts them as a group, and returns its leader once that has every member's records."""
    listed = json.dumps([f"{it.id}@127.0.0.1:{it.port}" for it in members])
    for member in members:
        member.start(addnode=[builder], settings=f"[group]\nmembers = {listed}").reaches(1)
    wait(lambda: all(it.health()[0] == 200 for it in members) and "leader" in map(role, members), "a group", 60)
    return next(it for it in members if role(it) == "leader")


@case
def leaving_and_forming_a_group_revives_nothing():
    """As the manual says: a group's backup goes to an empty lone node, which later forms a group with two empty ones."""
    with Net(relays=6) as (builder, *relays):
        builder.start().reaches(0).mine(1)
        leader, lone, file = lead_of(relays[:3], builder), relays[3], builder.dir / "backup"
        cheats = [Tx([coin(k)], 1_000) for k in range(3)]
        ladders, justices = [rungs_of(coin(10 + k)) for k in range(3)], [Tx([cheat.out(0)], 2_000) for cheat in cheats]

        def end(node, k):
            wait(lambda: not isinstance(outcome(lambda: node.abandonarmed(point(coin(k)))), RpcError), "a disarming")
            said = outcome(lambda: node.abandonpackage(ladders[k][0].txid))
            need(not isinstance(said, RpcError) or said.data["committed"], f"the abandonment failed: {said}")

        for k in range(3):
            need(is_success(leader.submitladder([], hexes(ladders[k]), 4)), "a ladder was refused")
            need(is_success(leader.armpackage([justices[k].hex], point(coin(k)))), "an arming was refused")
        end(leader, 0)
        need(leader.command("packages", "backup", file).returncode == 0, "the backup failed")
        for member in relays[:3]:
            member.stop()
        lone.start(addnode=[builder]).reaches(1)
        need(lone.command("packages", "restore", file).returncode == 0, "the restore failed")
        end(lone, 1)
        lone.stop()
        leader = lead_of(relays[3:], builder)
        for cheat in cheats:
            builder.accept(cheat)
        builder.block()
        need(happens(lambda: builder.holds(ladders[2][-1]) and builder.holds(justices[2]), 30), "what was kept is not offered")
        ended = [tx for k in range(2) for tx in (ladders[k][-1], justices[k])]
        promise(not happens(lambda: any(map(builder.holds, ended)), 1), "the builder is shown what had ended")
        promise([state(leader, tx) for tx in ended] == [-5] * 4, "the new group has a record that had ended")


@case
def group_that_has_lost_every_log_gets_a_leader():
    """Every record is still on three disks."""
    def fate(losers):
        with Group() as group:
            group.gateway.accept(tx := Tx([coin(0)], 2_000))
            wait(lambda: all(state(it, tx) == "pooled" for it in group.members), "the record to spread")
            [it.stop() for it in group.members]
            [shutil.rmtree(it.data / "group") for it in group.members[:losers]]
            [it.again() for it in group.members]

            def has_leader():
                return "leader" in map(role, group.members)
            said = happens(has_leader, 15) or [outcome(it.resumegroup) for it in group.members]
            return happens(has_leader, 5), said
    need(fate(2)[0], "the control, with one log left, got no leader")
    has_leader, said = fate(3)
    promise(has_leader, f"no leader after 20 s, and resumegroup says {said is True or str(said[0])[:120]}")


@case
def check_refuses_a_changed_list_of_members():
    """A member that lists others than its fellows do stays out of the group."""
    with Group() as group:
        member = group.settled()[-1]
        member.stop()
        settings = member.dir / "node.toml"

        def passes():
            return subprocess.run([harness.FERRO, "node", "--check", "--config", settings], capture_output=True).returncode == 0
        need(passes(), "the control did not pass")
        more = "".join(f'"{Node(group.net, name).id}@127.0.0.1:{free_port()}", ' for name in ("fourth", "fifth"))
        settings.write_text(settings.read_text().replace("members = [", f"members = [{more}"))
        promise(not passes(), "a member of a group of three lists five, and --check passes")
