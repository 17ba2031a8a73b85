import tempfile

from ferro import COIN, Coin, FAUCET_ADDRESS, FAUCET_KEY, Network, P2A, P2WPKH, Tx, coin
from signing import ORDER, Shape, command, error_of, number, point, save, schnorr, sha, sized, succeeds, tagged, wide
from verdicts import asserting_case, in_ci

BUILDER = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"


def p2wsh(script):
    return b"\x00\x20" + sha(script)


def ecdsa(digest):
    """By the faucet's key."""
    nonce = number(sha(digest)) % ORDER
    r = point(nonce)[0] % ORDER
    s = pow(nonce, -1, ORDER) * (number(digest) + r) % ORDER
    return b"\x30" + sized(b"".join(b"\x02" + sized(n.to_bytes(n.bit_length() // 8 + 1, "big")) for n in (r, min(s, ORDER - s))))


def signed(kind):
    return lambda shape, index: [ecdsa(shape.segwit_digest(index, kind)) + bytes([kind]), FAUCET_KEY]


def taproot(leaf=None):
    """An output of the faucet's key, and its witness: by the key, or else by the one leaf."""
    root = tagged(b"TapLeaf", b"\xc0", sized(leaf)) if leaf else b""
    secret = (1 + number(tagged(b"TapTweak", FAUCET_KEY[1:], root))) % ORDER
    x, y = point(secret)

    def by_key(shape, index):
        return [schnorr(secret, shape.taproot_digest(index))]

    return b"\x51\x20" + wide(x), [leaf, bytes([0xC0 | y % 2]) + FAUCET_KEY[1:]] if leaf else by_key


def confirmed(builder, k, script):
    """A confirmed coin with that script."""
    funding = Shape([coin(k)], [(COIN - 1_000, script)])
    builder.generateblock(FAUCET_ADDRESS, [funding.hex])
    return funding.out(0)


def address_of(node, script):
    return node.decoderawtransaction(Shape([coin(0)], [(1_000, script)]).hex)["vout"][0]["scriptPubKey"]["address"]


def faucet_warns_or_coin_is_spendable(builder, script, **spend):
    status, text = command("faucet", address_of(builder, script), node=builder)
    if status or len(text.strip().splitlines()) > 1:
        return
    txid, vout = text.strip().split(":")
    builder.mine()
    builder.accept(Shape([Coin(txid, int(vout), COIN, script)], [(COIN - 1_000, P2WPKH)], **spend))


@in_ci
@asserting_case
def spend_taproot_wallet_coin_pays_for_a_commitment():
    """A wallet whose change is Taproot has nothing else to bump with."""
    with Network() as (node,):
        script, witness = taproot()
        wallet, parent = confirmed(node, 0, script), Tx([coin(1)], 0, version=3, anchor=True)
        node.accept(parent, Shape([parent.anchor, wallet], [(wallet.value - 5_000, P2WPKH)], {1: witness}, version=3))


@in_ci
@asserting_case
def spend_nested_segwit_coin():
    with Network() as (node,):
        spent = confirmed(node, 0, bytes.fromhex("a914bcfeb728b584253d5f3f70bcb780e9ef218a68f487"))
        node.accept(Shape([spent], [(spent.value - 1_000, P2WPKH)], {0: signed(1)}, {0: sized(P2WPKH)}))


@in_ci
@asserting_case
def spend_faucet_does_not_silently_pay_a_dead_taproot_address():
    """It may refuse, warn, or give a coin that can be spent."""
    with Network() as (node,):
        script, witness = taproot()
        faucet_warns_or_coin_is_spendable(node, script, witnesses={0: witness})


@in_ci
@asserting_case
def policy_keyed_anchor_of_no_value_is_spent_in_its_package():
    """Core takes one dust output of any script from a parent that pays no fee."""
    with Network() as (node,):
        script = sized(FAUCET_KEY) + b"\xac"
        parent = Shape([coin(0)], [(COIN, P2WPKH), (0, p2wsh(script))], version=3)
        node.accept(parent, Shape([parent.out(1), coin(1)], [(COIN - 5_000, P2WPKH)], {0: [bytes(71), script]}, version=3))


@in_ci
@asserting_case
def policy_minimum_feerate_can_be_a_tenth():
    """That is Core's default."""
    with tempfile.TemporaryDirectory() as folder:
        save(folder, "network.toml", f'[[builders]]\nid = "{BUILDER}"\n'.encode())
        succeeds("node", "--check", "--config", save(folder, "node.toml", b"[pool]\nmin_relay_sat_per_vbyte = 0.1\n"))


@in_ci
@asserting_case
def policy_transaction_of_64_bytes_is_refused():
    """It can pass for an inner node of the merkle tree. Core says `tx-size-small`."""
    with Network() as (node,):
        parent = Shape([coin(0)], [(COIN - 1_240, P2WPKH), (240, P2A)])
        child = Shape([parent.out(1)], [(0, b"\x6a\x02ok")])
        node.accept(parent)
        assert child.stripped_size == 64 and error_of(node.sendrawtransaction, child.hex)["code"] == -26
