"""Promises at the network's real sizes. Each case wants about four cores, a few GB of memory, `nft` and `tc`."""
import json
import resource
import socket
import time
from collections import Counter
from contextlib import ExitStack, suppress
from typing import Any

from ferro import GENESIS
from harness import happens, need, promise, wait
from multitudes import Call, Net, Quick, Stream, close, closing, cores, genesis, group_info, group_of, leader_first, outcome, payment, send, submit
from verdicts import case


def timed_close(channel: int, sequence: int) -> tuple[Call, Quick]:
    """The call that arms one state of a channel, to be closed at height 1,000, and that state's commitment."""
    commitment = Quick([genesis(2 * channel)], 0, version=3, anchor=True, pad=20 + sequence)
    child = Quick([(commitment.id, 1, 0), genesis(2 * channel + 1)], 10_000, version=3, locktime=1_000)
    funding = {"txid": GENESIS, "vout": 2 * channel}
    return ("armpackage", [commitment.hex, child.hex], funding, None, None, None, None, f"channel-{channel}", sequence), commitment


@case
def a_channels_next_state_is_armed_beside_unrelated_payments() -> None:
    channels = range(20_000)
    with Net(1, 1) as net:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0].run(cores(1, 2))
        net.begin()
        for sequence in 1, 2, 3:  # the control: the node has no other records
            relay.takes([timed_close(it, sequence)[0] for it in channels])
        for block in 0, 1:
            relay.takes([send(payment(1_000_000 * (1 + block) + n)) for n in range(180_000)], 1_000)
            wait(lambda: builder.size() == 180_000, "the builder to pool the payments")
            builder.mine()
            relay.reaches(2 + block)
        refused = {}
        for sequence in 4, 5, 6:
            replies = relay.calls([timed_close(it, sequence)[0] for it in channels])
            refused.update({it: (sequence, reply) for it, reply in zip(channels, replies, strict=False) if outcome(reply) != "success" and it not in refused})
        if refused:
            channel, (sequence, reply) = next(iter(refused.items()))
            old = timed_close(channel, sequence - 1)[1]
            again = [outcome(it) for it in relay.batch([timed_close(channel, it)[0] for it in (sequence, 50)])]
            armed = relay.listarmed({"txid": GENESIS, "vout": 2 * channel})["armed"]
            promise(False, f"{len(refused)} of {len(channels)} channels could not arm a next state at height 3, although the old one is "
                           f"locked until 1,000: {reply.get('error')}. The old one is {relay.getpackagestatus(old.txid)['state']}, the "
                           f"builder pools it: {builder.holds(old)}, and {sum(it != 'success' for it in again)} of 2 later tries were "
                           f"refused too, which leaves sequence {[it['sequence'] for it in armed]} armed")


def parked_and_lost(count: int) -> tuple[int, int]:
    """Of so many unrelated closes that a leader without a majority kept: how many the healed group lacks, and how many stay parked."""
    with Net(1, 3) as net:
        net.builders[0].run(cores(0))
        for place, member in enumerate(net.relays):
            member.run(cores(1 + place), settings=group_of(net.relays))
        net.begin()
        gateway = net.gateway(net.relays, cores(0, 4, 5))
        closes = [close(2 * n) for n in range(count)]
        leader, *followers = leader_first(net.relays)
        for follower in followers:
            follower.pause()
        time.sleep(2)
        said = Counter(map(outcome, gateway.calls([submit(it) for it in closes], 250, 32)))
        need(all(it.startswith("-20") for it in said) and group_info(leader)["parked"] == count, f"every close to be parked: {said}")
        for follower in followers:
            follower.resume()
        wait(lambda: group_info(leader).get("parked", count) < 50, "the group to adopt the parked calls", 60)
        happens(lambda: group_info(leader).get("parked") == 0, 20)
        time.sleep(3)
        statuses = gateway.calls([("getpackagestatus", child.txid) for _, child in closes])
        return sum(outcome(it).startswith("-5") for it in statuses), group_info(leader)["parked"]


@case
def every_parked_close_is_adopted_when_the_majority_is_back() -> None:
    need(parked_and_lost(1_000) == (0, 0), "the control: 1,000 parked closes are adopted")
    unknown, parked = parked_and_lost(60_000)
    promise(not unknown and not parked, f"20 s after the others were adopted, the group has no record of {unknown} of 60,000 parked closes, "
                                        f"no two of which share a coin. {parked} are still parked, and the rest are gone")


def lateness_of_a_rescue(waiting: int, cut_s: int) -> float | None:
    """How long after the end of a cut the builder has the one rescue that a full relay took during it. None is more than 60 s."""
    with Net(1, 1) as net:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0].run(cores(1, 2), settings="[pool]\nmax_vbytes = 200000\n")
        net.begin()
        relay.takes([send(payment(n, 100_000)) for n in range(2_000)])
        for first in range(0, waiting, 2_000):
            relay.takes([submit(close(10_000 + 2 * n, 20_000)) for n in range(first, first + 2_000)])
            wait(lambda: (builder.size() or 0) >= 2_000 + 2 * (first + 2_000), "the builder to have all that the relay took", 60)  # noqa: B023
        time.sleep(15)
        rescue = close(5_000, 10_000)
        net.cut([relay], [builder])
        relay.takes([submit(rescue)])
        time.sleep(cut_s)
        net.heal()
        healed = time.monotonic()
        return time.monotonic() - healed if happens(lambda: builder.holds(rescue[1]), 60) else None


@case
def a_rescue_that_a_full_relay_took_in_a_cut_is_sent_at_the_heal() -> None:
    for waiting, cut_s in (40_000, 5), (0, 15):
        late = lateness_of_a_rescue(waiting, cut_s)
        need(late is not None and late < 10, f"the control, a cut of {cut_s} s beside {waiting} waiting records, took {late} s")
    late = lateness_of_a_rescue(40_000, 15)
    promise(late is not None and late < 10, f"after a cut of 15 s the idle builder, which has room, got the rescue after {late or 'more than 60'} s")


@case
def an_account_can_pay_again_a_minute_after_its_bumps() -> None:
    with Net(1, 1) as net:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0]
        (relay.dir / "accounts.toml").write_text('[alice]\nid = 1\npassword = "a long random password"\n')
        relay.run(cores(1, 2), rpc='accounts = "accounts.toml"\n')
        net.begin()
        alice = relay.seen_by("alice:a long random password")
        for bump in range(5):
            alice.takes([send(payment(1_000_000 + bump))])  # the control: up to three bumps of each close
            alice.takes([submit(close(2 * n, 10_000 * (1 + bump))) for n in range(15_000)])
        wait(lambda: builder.holds(close(2 * 14_999, 50_000)[1]), "the last bumps to reach the builder")
        time.sleep(2)
        builder.mine(100)
        relay.reaches(101)
        time.sleep(130)
        reply, totals = alice.batch([send(payment(2_000_000))])[0], alice.listaccounts()["accounts"][0]
        promise(outcome(reply) == "success", f"130 s and 100 blocks after her herd confirmed, with {totals['open_bytes']} of "
                                             f"{totals['quota_bytes']} bytes in use, her payment gets {reply.get('error', {}).get('message')}")


def longest_refusal(blocks: int) -> float:
    """For how long a relay refuses rescues after a cut in which so many blocks were made, on a link of 8 Mbit/s."""
    with Net(1, 1) as net:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0].run(cores(1))
        net.begin()
        net.cut([relay], [builder])
        rescues = Stream(relay, closing(0), 2, 200, size=1, threads=16)
        time.sleep(15)
        for block in range(blocks):
            builder.takes([send(payment(1_000_000 * (1 + block) + n)) for n in range(240_000 // blocks)], 1_000)
            builder.mine()
        need(len(rescues.acknowledged()) == len(rescues.log), "the relay to take rescues while it is cut off")
        net.heal()
        net.narrow(relay, 8)
        relay.reaches(1 + blocks, 120)
        refused = [due for due, _, word, _ in rescues.stop().log if word.startswith("-28")]
        return max(refused) - min(refused) if refused else 0


@case
def a_relay_that_catches_up_takes_rescues_as_it_did_in_the_cut() -> None:
    need((control := longest_refusal(2)) < 2, f"the control, with the same payments in two blocks, refused for {control:.0f} s")
    refusal = longest_refusal(6)
    promise(refusal < 10, f"the relay took every rescue while it was cut off, and refused all for {refusal:.0f} s once the link was back")


def lateness_of_an_event(listeners: int) -> float:
    """How long the event of one account's rescue takes just after a large block, while so many accounts hold a stream open."""
    with Net(1, 1) as net, ExitStack() as stack:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0]
        (relay.dir / "accounts.toml").write_text("".join(f'[u{n}]\nid = {n + 1}\npassword = "a long password {n}"\n' for n in range(2_000)))
        relay.run(cores(1, 2), rpc='accounts = "accounts.toml"\n')
        net.begin()
        relay.takes([send(payment(n)) for n in range(120_000)], 1_000)
        wait(lambda: builder.size() == 120_000, "the builder to pool the payments")
        time.sleep(20)
        accounts, streams = [relay.seen_by(f"u{n}:a long password {n}") for n in range(listeners)], []
        for account in accounts:
            streams.append(stack.enter_context(socket.create_connection(("127.0.0.1", relay.rpc_port), 60)))
            streams[-1].sendall(f"GET /events HTTP/1.1\r\nHost: ferro\r\nAuthorization: {account.auth['Authorization']}\r\n\r\n".encode())
            need(b"200 OK" in streams[-1].recv(4_096), "a stream to open")
        builder.mine()
        relay.reaches(2)
        time.sleep(2)
        rescue, heard = close(1_000_000), b""
        accounts[0].takes([submit(rescue)])
        acknowledged = time.monotonic()
        while rescue[1].txid.encode() not in heard:
            heard += streams[0].recv(4_096) or need(False, "the stream to stay open")
        return time.monotonic() - acknowledged


@case
def idle_streams_do_not_hold_back_an_accounts_events() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    need((control := lateness_of_an_event(1)) < 1, f"the control, with one stream, took {control:.1f} s")
    late = lateness_of_an_event(2_000)
    promise(late < 5, f"beside 1,999 streams that have nothing to tell, a rescue's first event came {late:.1f} s after its reply")


def justice(channel: int, state: int) -> tuple[Quick, Quick, Call]:
    """A revoked commitment, its justice, and the call that arms that."""
    cheat = Quick([genesis(channel)], 1_000 + state)
    penalty = Quick([cheat.out()], 20_000)
    return cheat, penalty, ("armpackage", [penalty.hex], {"txid": GENESIS, "vout": channel})


@case
def a_justice_does_not_wait_for_the_burial_of_closed_channels() -> None:
    closed, states = range(15_000), 200
    with Net(1, 1) as net:
        builder, tower = net.builders[0].run(cores(0)), net.relays[0].run(cores(1, 2))
        net.begin()
        for state in range(states):
            tower.takes([justice(it, state)[2] for it in closed], 1_000)
        tower.takes([justice(20_000 + it, 0)[2] for it in range(8)])
        builder.block(*(payment(it, 500) for it in closed))  # honest closes
        builder.mine(140)
        tower.reaches(142)
        time.sleep(20)
        waits = {}
        for channel in range(8):  # one cheat in each block, and all but one are controls
            cheat, penalty, _ = justice(20_000 + channel, 0)
            builder.block(cheat)
            began = time.monotonic()
            wait(lambda: builder.holds(penalty), "a justice", 120)  # noqa: B023
            waits[builder.height()] = round(time.monotonic() - began, 1)
        need(sorted(waits.values())[-2] < 2, f"the controls to be quick: {waits}")
        promise(max(waits.values()) < 10, f"seconds from a cheat's block to its justice at the builder, by height: {waits}")


def closing_at(channel: int, height: int) -> tuple[Call, Quick]:
    """The call that arms a channel's close as a ladder of two rungs in a slot, and its commitment."""
    commitment = Quick([genesis(2 * channel)], 0, version=3, anchor=True, pad=20)
    rungs = [Quick([(commitment.id, 1, 0), genesis(2 * channel + 1)], fee, version=3, locktime=height).hex for fee in (8_000, 30_000)]
    funding = {"txid": GENESIS, "vout": 2 * channel}
    return ("armladder", [commitment.hex], rungs, 6, funding, None, None, None, None, f"channel-{channel}", 1), commitment


@case
def a_timed_close_fires_on_time_after_a_reorganization_or_a_restart() -> None:
    channels = 900_000
    with Net(1, 1) as net:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0].run(cores(1, 2))
        net.begin()
        for first in range(0, channels, 50_000):
            relay.takes([closing_at(it, 1_000)[0] for it in range(first, first + 50_000)], 1_000)
        due = {height: closing_at(channels + height, height) for height in range(2, 8)}
        relay.takes([call for call, _ in due.values()])

        def lateness() -> float:
            """Makes a block, and waits for the close whose lock it ends."""
            last = builder.block()
            began = time.monotonic()
            wait(lambda: builder.holds(due[builder.height()][1]), "a timed close", 120)
            blocks.append(last)
            return round(time.monotonic() - began, 1)
        blocks: list[str] = []
        need((control := lateness()) < 2, f"the control took {control} s")
        builder.invalidateblock(blocks[-1])
        builder.block(payment(9_000_000))
        lateness()
        after_a_reorganization = lateness()
        time.sleep(5)
        need((control := lateness()) < 2, f"the second control took {control} s")
        relay.kill()
        relay.again().reaches(5)
        after_a_restart = lateness()
        promise(max(after_a_reorganization, after_a_restart) < 10, f"a close reached the builder {after_a_reorganization} s after its lock "
                f"had ended, following a reorganization of one block, and {after_a_restart} s after, following a restart")


def events_of_a_conflict(txs_per_block: int) -> tuple[list[dict[str, Any]], Quick]:
    """What a relay tells of a saved close when two blocks give way to three, of which the first, at height 2, has a rival."""
    with Net(1, 1) as net:
        builder, relay = net.builders[0].run(cores(0)), net.relays[0].run(cores(1, 2))
        net.begin()
        first, _ = builder.block(), builder.block()
        relay.reaches(3)
        rival = payment(0, 900_000)
        relay.takes([submit(close(0))])
        with socket.create_connection(("127.0.0.1", relay.rpc_port), 3) as stream:
            stream.sendall(f"GET /events HTTP/1.0\r\nAuthorization: {relay.auth['Authorization']}\r\n\r\n".encode())
            net.cut([relay], [builder])
            builder.invalidateblock(first)
            builder.takes([send(rival)])
            for block in range(3):
                builder.takes([send(payment(1_000_000 * (1 + block) + n)) for n in range(txs_per_block)], 1_000)
                builder.mine()
            net.heal()
            relay.reaches(4, 120)
            text = b""
            with suppress(TimeoutError):
                while more := stream.recv(1 << 20):
                    text += more
        return [json.loads(line[5:]) for line in text.decode().splitlines() if line.startswith("data:")], rival


@case
def a_conflict_in_a_reorganization_of_full_blocks_comes_with_its_rival_and_height() -> None:
    def conflicts(txs_per_block: int) -> tuple[list[int], bool]:
        events, rival = events_of_a_conflict(txs_per_block)
        return [it["height"] for it in events if it["event"] == "conflicted"], any(rival.hex in it.get("by", []) for it in events)
    need((control := conflicts(100_000)) == ([2], True), f"the control, with blocks of 100,000 transactions, gave {control}")
    heights, has_rival = conflicts(179_000)
    promise(heights == [2] and has_rival, f"the rival is at height 2, and `conflicted` says {heights}. Some event has the rival: {has_rival}")
