"""Members that are cut off, leaderless or of an older release."""
import time

from closes import LOCK_HEIGHT, arm_channel, channel_state, is_confirmed
from ferro import Tx, coin
from groups import Group, fee_at, info, ladder_that_all_have, one_that_leads, outcome, role, state
from harness import Net, happens, need, wait
from operators import ALICE, WALLET, arm_state, gateway_for, start_members, timed_close
from providers import Client, said, succeeds
from releases import last_release
from storage import state as state_or_code
from verdicts import reporting_case


@reporting_case
def a_timed_close_fires_after_a_restart_while_one_member_is_down(is_trigger: bool) -> str | None:
    """Two members of three are up with sound disks, and hear the builder. The trigger is a clean restart of one of them."""
    with Group() as group:
        _, second, third = group.settled()
        succeeds(arm_channel(group.gateway, 1))
        third.kill()
        if is_trigger:
            second.stop(), second.again().reaches(1)
        group.builder.mine(LOCK_HEIGHT + 5)
        if not happens(lambda: group.builder.holds(channel_state(1)[1]) or is_confirmed(group.builder, channel_state(1)[1]), 30):
            answer = said(lambda: group.gateway.submitpackage([Tx([coin(9)], 2_000).hex]))
            return f"six blocks and 30 s after its lock ended the close is not sent, and a new package gets {answer[:9]}"
    return None


@reporting_case
def a_ladder_outbids_its_rival_without_a_leader(is_trigger: bool) -> str | None:
    """One member of three is left. It hears the builder's refusal with its quote, and a rung of 4,000 sat would do."""
    with Group() as group:
        survivor, *others = reversed(group.settled())
        rungs = ladder_that_all_have(group, deadline=12)
        [it.kill() for it in others[:1 + is_trigger]]
        time.sleep(3)
        group.builder.accept(rival := Tx([coin(1)], 2_500, outputs=2))
        if happens(lambda: fee_at(group.builder, rungs), 12):
            return None
        refusing = survivor.getpackagestatus(rungs[0].txid)["builders"]["refusing"]
        group.builder.mine(), survivor.reaches(2)
        need(is_confirmed(group.builder, rival), "the rival did not confirm")
        return (f"a rival of 2,500 sat confirmed against a ladder that reaches 1,024,000, which is {state(survivor, rungs[0])}. "
                f"For 12 s the survivor had the builder's quote of {refusing[0]['refusal'].get('shortfall_sat')} sat")


@reporting_case
def a_member_that_is_cut_off_pays_no_abandoned_ladder(is_trigger: bool) -> str | None:
    """All three members hear the builder. One cannot reach the other two."""
    with Group() as group:
        *others, away = group.settled()
        rungs = ladder_that_all_have(group, deadline=6)
        group.cut(away, others, is_trigger)
        reply = outcome(lambda: group.gateway.abandonpackage(rungs[0].txid))
        need(reply is None or reply.data["committed"], "the abandonment is in doubt")
        [group.block() for _ in range(3)]
        time.sleep(3)
        fee = fee_at(group.builder, rungs)
        return None if fee == 1_000 else f"the ladder was abandoned at 1,000 sat, and the builder holds its rung of {fee:,}"


@reporting_case
def a_member_that_is_cut_off_outbids_no_bump(is_trigger: bool) -> str | None:
    """The bump goes straight to the leader. The trigger is that the gateway is cut off with the member."""
    with Group() as group:
        *others, away = group.settled()
        rungs = ladder_that_all_have(group, deadline=50)
        group.cut(away, others), group.cut(group.gateway, others, is_trigger)
        time.sleep(11)
        group.leader_first(others)[0].accept(bump := Tx([coin(1)], 2_500, outputs=2))
        wait(lambda: group.builder.holds(bump), "the bump")
        if happens(lambda: fee_at(group.builder, rungs), 10):
            return f"the wallet's bump of 2,500 sat was outbid with {fee_at(group.builder, rungs):,}"
    return None


@reporting_case
def a_member_that_missed_the_upgrade_goes_on_when_it_returns(is_trigger: bool) -> str | None:
    """The trigger is that the old member is down while the other two are upgraded."""
    with last_release():
        group = Group().__enter__()
    try:
        old, *upgraded = reversed(group.settled())
        if is_trigger:
            old.stop()
        for node in group.builder, *upgraded:
            node.stop(), node.again().reaches(1)
            if is_trigger and node is not group.builder:
                happens(lambda: outcome(node.resumegroup) is None, 10)  # noqa: B023
        leader = one_that_leads(upgraded)
        succeeds(said(lambda: leader.submitpackage([Tx([coin(1)], 2_000).hex], None, None, "invoice")))
        if is_trigger:
            with last_release():
                old.again()
        index = info(leader)["applied"]
        if not happens(lambda: info(old).get("applied", 0) >= index, 15):
            return f"the old member has stopped at entry {info(old).get('applied')} of {index}"
    finally:
        group.__exit__()
    return None


@reporting_case
def stopped_old_member_holds_back_no_timed_close(is_old_program: bool) -> str | None:
    """replication.md: "A group goes on while a majority is up". The new machine is stopped again, in the control too."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        gateway = gateway_for(members)
        close = timed_close(1, 41, 5)
        need(arm_state(Client(gateway, WALLET), 1, 41, close) == "success", "the close was not armed")
        lost = next(it for it in members if role(it) == "follower")
        lost.replace_disk()
        if is_old_program:
            with last_release():
                lost.again()
        else:
            lost.again()
        time.sleep(3)
        lost.kill()
        time.sleep(2)
        [builder.block() for _ in range(8)]
        is_sent = happens(lambda: builder.holds(close[1]), 20)
        reply = Client(gateway, ALICE).submitpackage([Tx([coin(2)], 2_000).hex])
        if is_sent and reply["package_msg"] == "success":
            return None
        return (f"20 s after block 9 the close for height 5 is {state_or_code(gateway, close[1])}, with {gateway.listatrisk()['at_risk']} at risk "
                f"and /health {gateway.health()[0]}; an account's package gets {reply.get('refusal', {}).get('detail')}")
