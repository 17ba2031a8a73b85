"""The copies of ancestors that the node keeps by itself do an honest wallet no harm."""
import time

from closes import builder_and_relay
from common import hexes
from ferro import Coin, Tx, coin
from groups import point
from harness import happens, need, wait
from providers import SMALL_ACCOUNTS, Client, provider, said, succeeds
from verdicts import reporting_case


def payout() -> Tx:
    """Somebody's payment to a thousand people, of 31 kB."""
    return Tx([coin(1)], 60_000, outputs=1_000)


def arm_state(wallet: Client, channel: int, sequence: int, fee_coin: Coin) -> str:
    commitment = Tx([coin(channel)], 300 + sequence, anchor=True)
    child = Tx([commitment.anchor, fee_coin], 5_000, locktime=500)
    return said(wallet.armpackage, hexes([commitment, child]), point(coin(channel)), slot=f"channel-{channel}", sequence=sequence)


@reporting_case
def an_accounts_next_states_are_taken_although_their_fee_coins_are_unconfirmed(is_trigger: bool) -> str | None:
    """100 channels use 6% of the quota. Each then arms a state of the same size. In the control the payout has confirmed."""
    with provider(quotas=SMALL_ACCOUNTS) as it:
        channels, coins = range(100, 200), payout()
        [succeeds(arm_state(it.alice, n, 1, coin(1_000 + n))) for n in channels]
        if is_trigger:
            it.builder.accept(coins), wait(lambda: it.server.holds(coins), "the payout")
        else:
            it.block(coins)
        refusals = [answer for n in channels if (answer := arm_state(it.alice, n, 2, coins.out(n))) != "success"]
        if refusals:
            it.mine()
            used = it.alice.listaccounts()["accounts"][0]["armed_bytes"]
            return f"{len(refusals)} of 100 next states got {refusals[0]}. Once the payout has confirmed, she still has {used:,} armed bytes"
    return None


def fill_armed_quota(wallet: Client) -> None:
    fundings = iter(range(10, 200))
    for pad in 100_000, 10_000, 1_000, 0:
        for n in fundings:
            justice = Tx([Tx([coin(n)], 500).out(0)], 1_000, witness_pad=pad)
            if (answer := said(wallet.armpackage, [justice.hex], point(coin(n)))) != "success":
                break
    need(answer.startswith("storage-failed"), "the quota is not full")


@reporting_case
def a_close_that_is_armed_at_a_full_quota_outlasts_its_fee_coins_eviction(is_trigger: bool) -> str | None:
    """The next state's fee coin is only pooled, and is evicted before the lock ends. In the control the quota has room."""
    with builder_and_relay("[saved]\narmed_quota_bytes = 1048576\n[pool]\nmax_vbytes = 20000\n", block_vbytes=10_000) as (builder, node):
        wallet, payment = Client(node, "user:password"), Tx([coin(1), coin(3), coin(4)], 400)
        succeeds(arm_state(wallet, 0, 1, coin(2)))
        if is_trigger:
            fill_armed_quota(wallet)
        builder.accept(payment), wait(lambda: node.holds(payment), "the payment")
        commitment = Tx([coin(0)], 302, anchor=True)
        child = Tx([commitment.anchor, payment.out(0)], 100_000, locktime=3)
        succeeds(said(wallet.armpackage, hexes([commitment, child]), point(coin(0)), slot="channel-0", sequence=2))
        [builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0) for n in range(1_000, 1_030)]
        wait(lambda: not node.holds(payment), "the payment to be evicted")
        builder.block(), builder.block(), node.reaches(3)
        return None if happens(lambda: builder.holds(child), 10) else "its lock has ended, and the builder lacks the close"


@reporting_case
def a_full_node_takes_a_next_state_whose_fee_coin_is_unconfirmed(is_trigger: bool) -> str | None:
    """The next state is no larger than the last. Its fee coin is the change of a payment with three inputs."""
    with builder_and_relay("[saved]\narmed_quota_bytes = 1048576\n") as (builder, node):
        wallet, payment = Client(node, "user:password"), Tx([coin(1), coin(3), coin(4)], 1_000)
        succeeds(arm_state(wallet, 0, 1, coin(2)))
        fill_armed_quota(wallet)
        if is_trigger:
            builder.accept(payment), wait(lambda: node.holds(payment), "the payment")
        else:
            builder.block(payment), node.reaches(2)
        answer = arm_state(wallet, 0, 2, payment.out(0))
        return None if answer == "success" else f"the next state got {answer}"


@reporting_case
def an_account_whose_closes_have_all_confirmed_can_send_a_rescue(is_trigger: bool) -> str | None:
    """75 closes of 1,000 sat each confirm. Their fee coins are from a payout that is one block old, or 20 in the control."""
    with provider(quotas=SMALL_ACCOUNTS) as it:
        it.block(coins := payout())
        if not is_trigger:
            it.builder.mine(20), it.follow()
        for n in range(75):
            close = Tx([coin(100 + n)], 0, anchor=True, version=3)
            succeeds(said(it.alice.submitpackage, hexes([close, Tx([close.anchor, coins.out(n)], 1_000, version=3)])))
            if n % 25 == 24:
                wait(lambda: it.builder.holds(close), "the closes"), it.mine()  # noqa: B023
        it.builder.mine(100), it.follow()
        close = Tx([coin(5)], 0, anchor=True, version=3)
        answer = said(it.alice.submitpackage, hexes([close, Tx([close.anchor, coin(6)], 50_000, version=3)]))
        if answer != "success":
            return f"100 blocks later she has {it.alice.listaccounts()['accounts'][0]['open']} open records, and a rescue gets {answer}"
    return None


@reporting_case
def an_armed_record_brings_back_no_abandoned_payment(is_trigger: bool) -> str | None:
    """The wallet saves its fee coin's payment, and abandons it. It arms the justice between the two, or with the trigger before both."""
    with builder_and_relay("[pool]\nmax_vbytes = 20000\n", block_vbytes=10_000) as (builder, node):
        cheat, payment = Tx([coin(0)], 1_000), Tx([coin(1)], 200)
        rungs = [Tx([cheat.out(0), payment.out(0)], fee) for fee in (1_000, 10_000, 100_000)]
        builder.accept(payment), wait(lambda: node.holds(payment), "the payment")
        builder.abandonpackage(payment.txid)
        if not is_trigger:
            node.sendrawtransaction(payment.hex)
        succeeds(said(node.armladder, [], hexes(rungs), 4, point(coin(0))))
        node.sendrawtransaction(payment.hex), node.abandonpackage(payment.txid)
        [builder.submitpackage([Tx([coin(n)], 20_000 + n, pad=890).hex], 0) for n in range(10, 40)]
        wait(lambda: not node.holds(payment) and not builder.holds(payment), "the payment to leave both pools")
        builder.block(cheat)
        for _ in range(2):
            builder.block(), node.reaches(builder.height()), time.sleep(1)
        if happens(lambda: builder.holds(payment), 6):
            return "the payment was abandoned and in no pool, and the node has sent it to the builder"
    return None
