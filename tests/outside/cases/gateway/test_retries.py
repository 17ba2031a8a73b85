import time

from clients import code, outcome, start_gateway
from ferro import Gateway, Network, RpcError, Tx, coin, group, until
from harness import Net, need, promise, wait
from members import Group, role
from spec import error_of, knows, rescue
from verdicts import asserting_case, case


@asserting_case
def gateway_rescue_outlives_the_machine_that_took_it():
    with Network(nodes=5, builders=2, **group(3)) as nodes, Gateway(nodes[2:], copies=2) as gateway:
        builder, parent = nodes[0], rescue(0, 0, 1)[0]
        rungs = [rescue(0, fee, 1)[1] for fee in (2_000, 8_000, 32_000, 128_000)]
        assert gateway.submitladder([parent.hex], [rung.hex for rung in rungs], 50)["package_msg"] == "success"
        until(lambda: builder.holds(rungs[0]), "the cheapest rung")
        nodes[2].kill(), nodes[2].wipe()
        builder.accept(Tx([parent.anchor, coin(2)], 10_000, version=3, pad=800))
        until(lambda: builder.holds(rungs[2]), "the first rung that wins")
        gateway.accept(*(later := rescue(10, 10_000, 11)))
        nodes[2].start()
        until(lambda: nodes[2].answers() and all(knows(nodes[2], tx) for tx in [*rungs, *later]), "the emptied node to be refilled", 30)
        time.sleep(2)
        assert builder.holds(rungs[2]), "copies of a ladder must not bid against each other"
        nodes[3].kill(), nodes[4].kill()
        assert error_of(gateway.submit, *(alone := rescue(12, 10_000, 13))).code == -20, "one disk is not two"
        until(lambda: builder.holds(*alone), "the rescue to be sent all the same")


@case
def gateway_says_to_try_again_while_its_builder_is_down():
    with Group(builders=2, relays=2) as group:
        need(group.gateway.mine(1), "the gateway made no block")
        group.members[0].kill()
        wait(lambda: "leader" in map(role, group.members), "a leader")
        time.sleep(1)
        try:
            group.gateway.mine(1)
        except RpcError as error:
            promise(error.code == -28, f"with its builder down for a moment, the gateway answers {error}")


@case
def a_gateway_does_not_stop_for_a_call_that_a_node_refuses():
    with Net() as [node]:
        gateway = start_gateway([node.start().reaches(0)])
        need(code(outcome(node.__getattr__("stop"), "now")) == -32602, "the node took it")
        codes = [code(outcome(gateway.__getattr__(method), "now")) for method in ("getstatus", "stop")]
        promise(codes == [-32602] * 2, f"the errors were {codes}")
