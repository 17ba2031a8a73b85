import base64
import bisect
import contextlib
import errno
import http.client
import json
import os
import random
import shutil
import time

from common import need
from disk import AUTH, Disk, Site, chain_of_nine, heights_answered, rescue, zero
from ferro import RpcError, Tx, coin
from verdicts import Unproven, asserting_case


@asserting_case
def power_cuts_while_the_coins_are_made_again_lose_no_block():
    """Promise 4. $SEED changes the run."""
    chance = random.Random(int(os.environ.get("SEED", 1)))
    for pattern in ("*.run", "ledger", "log"):
        with Site() as site:
            builder = site.node("builder").start()
            funding = chain_of_nine(builder)
            builder.shut_down(), zero(builder, pattern)
            disk = Disk(builder.home)
            assert heights_answered(builder, funding, 2, disk=disk) == {9}, f"with {pattern} zeroed, it lost blocks with no cut"
            for position, write in disk.after_power_cuts([it[0] for it in disk.entries()], chance):
                shutil.rmtree(builder.home)
                write(builder.home, 0.5)
                height = None
                for _ in range(3):
                    with contextlib.suppress(ConnectionError, RpcError):
                        if builder.launch().comes_up() and builder.gettxout(funding.txid, 0, False):
                            height = builder.getblockcount()
                    is_done = builder.runs() and height
                    builder.kill()
                    if is_done:
                        break
                assert height == 9, f"with {pattern} zeroed and a cut at {position}, its height is {height}: {builder.last_words()}"


@asserting_case
def key_file_survives_a_kill_or_enospc_at_the_first_start():
    """docs/operating.md: "It is safe to kill a node at any moment.\""""
    for action in (None, "kill", errno.ENOSPC):
        with Site() as site:
            site.node("builder").start()
            relay = site.node("relay", key="disks/relay/node.key")
            disk = Disk(relay.home)
            if action:
                rule = disk.rule("write", "node.key", action)
                relay.launch(disk=disk).process.wait(10)
                need(disk.hits(rule), "the key was not written")
            is_up = relay.launch().comes_up()
            need(action or is_up, "the control did not start")
            assert is_up, f"after {'a kill' if action == 'kill' else 'ENOSPC'} while it made its key, it never starts again: {relay.last_words()}"


@asserting_case
def key_file_whose_id_was_printed_survives_a_power_cut():
    """docs/node.toml: the key is "made at the first start. `ferro node --check` prints its public id", which goes into the network file."""
    for kept in (1, 0):
        with Site() as site:
            node = site.node("other", key="disks/other/node.key")
            disk = Disk(node.home)
            printed = node.check(disk).stdout
            disk.cut_power(kept)
            is_same = printed and node.check().stdout == printed
            need(not kept or is_same, "the control changed its id")
            assert is_same, "the file's name was never synced, so after a power cut the node makes a new key without a word"


@asserting_case
def ban_survives_a_power_cut():
    """docs/rpc.md: a ban by `setban` "outlasts a restart"."""
    for kept in (1, 0):
        with Site() as site:
            node = site.node("builder")
            disk = Disk(node.home)
            node.start(disk=disk).setban("203.0.113.0/24", "add", 3_600)
            node.kill(), disk.cut_power(kept)
            bans = node.start().listbanned()
            need(not kept or bans, "the control lost it")
            assert bans, "an acknowledged ban is gone after a power cut"


@asserting_case
def data_directory_survives_a_kill_and_then_a_power_cut():
    """Promise 4: a package "is written to disk before the reply". The first start is killed between making the directory and syncing its name."""
    for is_killed in (False, True):
        with Site() as site:
            node, package = site.node("builder"), rescue(0, 10_000)
            disk = Disk(node.home)
            if is_killed:
                rule = disk.rule("sync", node.home, "kill")
                node.launch(disk=disk).process.wait(10)
                disk.lift(rule)
                need(node.data.is_dir(), "the directory was not made")
            node.start(disk=disk).accept(*package)
            node.kill(), disk.cut_power()
            knows = node.start().knows(package[1])
            need(is_killed or knows, "the control lost it")
            assert knows, "the directory's own name was never synced, and an acknowledged package went with it"


def reply_to(node, method, *params):
    """One try, which is not repeated if the node dies."""
    headers = {"Authorization": "Basic " + base64.b64encode(AUTH.encode()).decode()}
    with contextlib.closing(http.client.HTTPConnection(node.entry["rpc"][7:], timeout=30)) as connection:
        try:
            connection.request("POST", "/", json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}), headers)
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            return None


def records_by_step(node):
    """{id: (the step of the history that saved it, whether it is abandoned)}. Every try of one call is the same step."""
    return {name: (bisect.bisect(node.step_starts_us, stamp), is_abandoned) for name, (stamp, is_abandoned) in node.records().items()}


def make_history(node, disk, chance, steps):
    """Submits, bumps, repeats, abandons, mines and reorganizes, while single disk operations fail or kill the node.
    Returns what was known at each position of the journal, and the transactions of each block."""
    marks, blocks, channels = [(0, {}, None)], {}, {}
    node.start(disk=disk)
    marks.append((disk.position(), {}, node.getbestblockhash()))
    unconfirmed, node.step_starts_us = iter(range(10_000, 20_000)), []
    for step in range(steps):
        node.step_starts_us.append(time.time_ns() // 1_000)
        time.sleep(0.002)  # A stamp is rounded down to a millisecond, and must not fall in the step before.
        draw, channel, rules = chance.random(), chance.randrange(12), []
        if draw < 0.8:
            count = channels.setdefault(channel, 0) + (draw < 0.6)
            parent = Tx([coin(2 * channel)], 0, anchor=True, pad=(channel % 3) * 45_000)
            child, channels[channel] = Tx([parent.anchor, coin(2 * channel + 1)], 100_000 + 2_000 * count), count
            call = ("submitpackage", [parent.hex, child.hex], 0) if draw < 0.7 else ("abandonpackage", parent.txid)
            if chance.random() < 0.2:
                op, action = chance.choice([("write", errno.ENOSPC), ("sync", errno.EIO), ("write", "kill"), ("sync", "kill"),
                                            ("rename", "kill"), ("unlink", errno.EIO), ("unlink", "kill")])
                rules.append(disk.rule(op, "saved", action, skip=chance.randrange(3), times=1))
            for _ in range(10):
                reply = reply_to(node, *call)
                if reply and call[0] == "abandonpackage" and (reply.get("error") or {}).get("code") == -5:
                    break  # There was nothing to end, or an earlier try has ended it.
                if reply and not reply.get("error") and (reply["result"] or {}).get("package_msg", "success") == "success":
                    break
                if reply and (reply.get("result") or {}).get("package_msg") == "storage-failed":
                    marks.append((disk.position(), *marks[-1][1:]))
                elif not reply:
                    disk.lift(*rules), node.kill(), node.start(disk=disk)
            else:
                raise Unproven(f"a call kept failing: {reply}")
        elif draw < 0.95 or not node.getblockcount():
            spendable = [tx for tx in chain_of(marks[-1][2], blocks)[-6:] if tx.out(0).value >= 1_000 + step and node.gettxout(tx.txid, 0, False)]
            txs = [Tx([tx.out(0)], 1_000 + step, outputs=2) for tx in spendable[:2]]
            txs += [Tx([coin(next(unconfirmed))], 1_000, outputs=20) for _ in range(chance.randrange(4))]
            blocks[node.block(*txs)] = (marks[-1][2], txs)
        else:
            node.invalidateblock(node.getbestblockhash())
        position = disk.position()
        disk.lift(*rules)
        for _ in range(3):
            try:
                marks.append((position, records_by_step(node), node.getbestblockhash()))
                break
            except ConnectionError:
                node.kill(), node.start(disk=disk)
    node.kill()
    return marks, blocks


def chain_of(tip, blocks):
    return chain_of(blocks[tip][0], blocks) + blocks[tip][1] if tip in blocks else []


def launch_after_cut(site, node, disk=None):
    """If the cut came during the first start, that is made again. The key's folder is not on the simulated disk."""
    if not (node.data / "chain/new-network").exists():
        node.has_come_up = False
        for witness in site.dir.glob("builder.key.*"):
            witness.unlink()
    return node.launch(disk=disk)


def wrong_after_cut(node, allowed, blocks):
    """What is wrong with the node, which must be in one of the `allowed` states."""
    if not node.comes_up():
        return f"it does not start: {node.last_words()}"
    if records_by_step(node) not in [records for _, records, _ in allowed]:
        return f"its records differ from the acknowledged ones in {len(records_by_step(node).items() ^ allowed[0][1].items())} places"
    tip = node.getbestblockhash()
    if not any(it in (tip, None) for *_, it in allowed):
        return f"its tip, at height {node.getblockcount()}, is not the acknowledged one"
    txs = chain_of(tip, blocks)
    spent = {(it.txid, it.vout) for tx in txs for it in tx.inputs}
    for tx in [tx for _, them in blocks.values() for tx in them][-25:]:
        if (node.gettxout(tx.txid, 0, False) is not None) != (tx in txs and (tx.txid, 0) not in spent):
            return "gettxout is wrong"
        if tx in txs and node.getrawtransaction(tx.txid) != tx.hex:
            return "getrawtransaction is wrong"


def sweep(seed, cuts, steps=400, deaf_to=None):
    """Returns what went wrong after `cuts` power cuts. After every fourth there is a second, during the recovery."""
    chance, problems = random.Random(seed), []
    with Site() as site:
        node = site.node("builder")
        disk = Disk(node.home)
        marks, blocks = make_history(node, disk, chance, steps)
        entries = list(disk.entries())
        need(any(op == "U" and data.endswith(b".segment") for _, op, _, _, data in entries) or deaf_to, "no segment was cleaned")
        # Half are next to a change of names in `saved`, or to a fault. The others are before any sync.
        rare = [at for at, it in enumerate(entries) if it[1] in "FX" or it[1] in "CRU" and b"saved" in it[4]]
        rare = [entries[min(at + chance.randrange(5), len(entries) - 1)][0] for at in chance.choices(rare, k=cuts // 2)]
        usual = [entries[at - 1][0] for at, it in enumerate(entries) if it[1] == "S" and at]
        for number, (position, write) in enumerate(disk.after_power_cuts(rare + chance.choices(usual, k=cuts // 2), chance, deaf_to)):
            last = max(at for at, mark in enumerate(marks) if mark[0] <= position)
            following = [mark for mark in marks[last:] if mark[1:] != marks[last][1:]][:1] if position > marks[last][0] else []
            allowed = [marks[last], *following]
            shutil.rmtree(node.home)
            write(node.home, chance.choice([0, 0.5, 0.5, 0.9]))
            again = Disk(node.home)
            problem = wrong_after_cut(launch_after_cut(site, node, again), allowed, blocks)
            if not problem and number % 4 == 0:
                known = [(0, records_by_step(node), node.getbestblockhash())]
                node.accept(*rescue(100, 10_000)), node.kill()
                known.append((0, records_by_step(node.start()), known[0][2]))
                node.kill()
                for _, write_again in again.after_power_cuts([chance.choice([0, *(it[0] for it in again.entries())])], chance, deaf_to):
                    shutil.rmtree(node.home)
                    write_again(node.home, 0.5)
                problem = wrong_after_cut(launch_after_cut(site, node), known, blocks)
            node.kill()
            shutil.rmtree(again.side)
            problems += [f"seed {seed}, position {position}: {problem}"] * bool(problem)
    return problems


@asserting_case
def power_cuts_at_any_point_lose_nothing():
    """Promise 4, through new segments, cleaning, failed writes and syncs, kills, and a second cut during recovery.
    $SEED and $CUTS change the run. The control ignores the segments' syncs, and must then see losses."""
    need(sweep(0, 10, steps=40, deaf_to=".segment"), "the control saw no loss, so the disk is too kind")
    problems = sweep(int(os.environ.get("SEED", 1)), int(os.environ.get("CUTS", 200)))
    assert not problems, f"{len(problems)} cuts went wrong. The first: {problems[0]}"
