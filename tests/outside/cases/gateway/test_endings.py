import signal
import time
from pathlib import Path

from ferro import Gateway, RpcError, Tx, coin, until
from launched import block, holds, restart, state
from verdicts import Broken, controlled_network_case


def acknowledged(gateway, method, *params):
    """Sends a submission again until the gateway has enough nodes for it."""
    def is_done():
        try:
            return getattr(gateway, method)(*params)["package_msg"] == "success"
        except RpcError as error:
            assert error.code in (-20, -28), error
            time.sleep(0.3)
    until(is_done, f"the gateway to acknowledge {method}", 20)


def error_of(call, *params):
    try:
        call(*params)
    except RpcError as error:
        return error.code


def settled(members):
    """Waits until all follow one leader and have handed it what they had parked. Returns them, that one first."""
    views = []

    def is_settled():
        views[:] = [member.getgroupinfo()["group"] for member in members]
        return sorted(view["role"] for view in views) == ["follower", "follower", "leader"] and not any(view["parked"] for view in views)
    until(lambda: all(member.answers() for member in members) and is_settled(), "the group", 30)
    return [member for view, member in sorted(zip(views, members), key=lambda pair: pair[0]["role"] != "leader")]


@controlled_network_case(nodes=4, builders=1, group=3)
def a_superseded_ladder_does_not_come_back_through_a_gateway(is_triggered, builder, first, second, third):
    """§4: a record ends when a later package supersedes it. The gateway: that "does not come back for good".

    Two members have two ladders. One member is away and the other loses its disk (the trigger) while the first ladder is
    replaced twice, so those calls stay in doubt until it is back. It is away again while the second is replaced twice.
    """
    members, parents = [first, second, third], [Tx([coin(2 * k)], 0, version=3, anchor=True) for k in range(2)]
    child = lambda k, fee: Tx([parents[k].anchor, coin(2 * k + 1)], fee, version=3)
    replacement = lambda k, fee: [parents[k].hex, child(k, fee).hex]
    with Gateway(members, copies=2) as gateway:
        settled(members)
        third.kill()
        for k, parent in enumerate(parents):
            acknowledged(gateway, "submitladder", [parent.hex], [child(k, fee).hex for fee in (2_000, 9_000, 90_000)], 50)
        first.kill()
        if is_triggered:
            second.kill(), second.wipe(), second.start()
        third.start()
        until(lambda: second.answers() and third.answers(), "two nodes", 30)
        # Either may be the only one to take effect, so neither is one of the ladder's own rungs.
        for fee in (4_000, 8_000):
            assert error_of(gateway.submitpackage, replacement(0, fee), 0) == -20, "a replacement was not in doubt"
        first.start()
        settled(members)
        acknowledged(gateway, "submitpackage", replacement(0, 8_000), 0)
        first.kill()
        for fee in (4_000, 9_000):
            acknowledged(gateway, "submitpackage", replacement(1, fee), 0)
        first.start()
        settled(members)
        for _ in range(3):
            time.sleep(1)
            block(builder)
        time.sleep(2)
        ladders = [it for member in members for it in member.listpackages()["packages"]
                   if it["kind"] == "ladder" and it["state"] != "abandoned"]
        paid = 90_000 if any(holds(builder, child(k, 90_000)) for k in range(2)) else 9_000
        if ladders or paid > 9_000:
            raise Broken(f"the members have {len(ladders)} open ladders; the wallet last offered 9,000 sat at most, and the builder holds {paid:,}")


@controlled_network_case(nodes=4, builders=1, group=3)
def an_acknowledged_package_outlives_an_earlier_abandonment(is_triggered, builder, *members):
    """Promise 4, and the gateway's "what was acknowledged is never lost".

    An abandonment reaches one disk, the leader's, which then goes down. The wallet submits the package afterwards.
    With the trigger, the members' clocks were 8 s ahead until they went down.
    """
    package, library = Tx([coin(0)], 5_000), next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    assert library, "libfaketime is not installed"
    settled(members)
    for member in members:
        command = member.entry["command"]
        member.entry["command"] = ["env", f"LD_PRELOAD={library}", f"FAKETIME=+{8 * is_triggered}", "FAKETIME_DONT_FAKE_MONOTONIC=1", *command]
        restart(member)
        member.entry["command"] = command
    third, first, second = settled(members)
    with Gateway(members, copies=2) as gateway:
        acknowledged(gateway, "submitpackage", [Tx([coin(1)], 5_000).hex], 0)
        first.signal(signal.SIGSTOP), second.signal(signal.SIGSTOP)
        code = error_of(gateway.abandonpackage, package.txid)
        for member in (third, first, second):
            member.kill()
        assert code == -20, f"the abandonment was not in doubt: {code}"
        first.start(), second.start()
        until(lambda: first.answers() and second.answers(), "two nodes", 30)
        for member in (first, second):
            until(lambda: error_of(member.resumegroup) is None, "a link between the two", 30)
        acknowledged(gateway, "submitpackage", [package.hex], 0)
        third.start()
        until(third.answers, "the node that was down", 30)
        time.sleep(15)
        states = [state(it, package) for it in (gateway, first, second, third)]
        if states != ["pooled"] * 4:
            raise Broken(f"it was acknowledged, and never abandoned afterwards; the gateway and its nodes now say {states}")
