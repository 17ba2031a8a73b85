import time

from channels import block, health, in_step
from ferro import Gateway, Network, Tx, coin, group
from verdicts import in_ci, reporting_case


@in_ci
@reporting_case
def health_tells_of_a_cut_that_leaves_a_peer(trigger):
    """The control cuts the relay off alone. With the trigger it keeps a link to another relay. Blocks are due every 60 s."""
    with Network(nodes=3, block_interval=60) as (builder, relay, other):
        builder.mine()
        in_step(builder, relay, other)
        builder.setnetworkactive(False)
        trigger or other.setnetworkactive(False)
        block(builder, Tx([coin(0)], 1_000))
        builder.mine(5)
        time.sleep(30)
        if health(relay) == 200 and relay.gettxout(coin(0).txid, 0):
            reply = relay.submit(Tx([coin(0)], 2_000))["package_msg"]
            return (f"after 30 s without any builder, /health is 200 at height {relay.getblockcount()} of {builder.getblockcount()}, "
                    f"warnings are {relay.getblockchaininfo()['warnings']}, a spent coin is unspent, and its spend gets {reply}")


@in_ci
@reporting_case
def gateway_tells_of_a_cut_from_every_builder(trigger):
    with Network(nodes=4, block_interval=60, **group(3)) as (builder, *relays), Gateway(relays, copies=2) as gateway:
        builder.mine()
        in_step(builder, *relays)
        time.sleep(3)
        builder.setnetworkactive(not trigger)
        block(builder, Tx([coin(0)], 1_000))
        builder.mine(5)
        time.sleep(20)
        late = Tx([coin(0)], 2_000)
        if gateway.submit(late)["package_msg"] == "success":
            time.sleep(1)
            status = gateway.getpackagestatus(late.txid)
            if health(gateway) == 200 and not status["may_be_stale"]:
                return f"/health is 200, and a spend of a coin that the chain has spent is {status['state']}, with may_be_stale false"
