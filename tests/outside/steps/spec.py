"""The specification's rescue, on a network that the program launches."""
from ferro import RpcError, Tx, coin


def rescue(funding, fee, wallet, **child):
    """A zero-fee version 3 commitment and the child that pays for it."""
    parent = Tx([coin(funding)], 0, outputs=2, version=3, anchor=True)
    return parent, Tx([parent.anchor, coin(wallet)], fee, version=3, **child)


def error_of(call, *params):
    try:
        call(*params)
    except RpcError as error:
        return error
    raise AssertionError("the call succeeded")


def state(node, tx):
    return node.getpackagestatus(tx.txid)["state"]


def paying(inputs, rate, **shape):
    return Tx(inputs, rate * Tx(inputs, 0, **shape).vsize, **shape)


def knows(node, tx):
    try:
        return bool(state(node, tx))
    except RpcError:
        return False
