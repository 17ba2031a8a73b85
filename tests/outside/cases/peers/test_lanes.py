"""A busy node keeps each lane of a link in order."""
import socket
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import OUTLINE_Q, Net, Peer, hash_of, need, nonce, promise, wait
from verdicts import case

BLOCKS, ROUNDS = 40, 10
USUAL_LANE, TIP_LANE = 0, 1
FLOOR, ASK = b"\x01\x01\x00", b"\x04\x00" + bytes(32)


def send_together(peer: Peer, lanes: dict[int, list[bytes]]) -> None:
    """One record with a segment for each lane, as a node writes what one of its turns has queued."""
    record = b""
    for lane, messages in lanes.items():
        segment = b"".join(struct.pack("<I", len(message)) + message for message in messages)
        record += struct.pack("<H", lane << 14 | len(segment)) + segment
    with peer.lock:
        peer._put(peer.seal.encrypt(nonce(peer.sealed), record, None))
        peer.sealed += 1


def rounds_out_of_order(link_thread: str) -> int:
    """A fellow builder asks for 40 outlines among 320 other messages of that lane and one of gossip, ten times over."""
    with Net(builders=2) as (builder, fellow):
        builder.start(published=[]).kill()
        config = builder.dir / "node.toml"
        config.write_text(f'link_thread = "{link_thread}"\n' + config.read_text())
        builder.process = None
        need(builder.again().is_declared_ready(), "the builder did not become ready")
        builder.mine(BLOCKS)
        identity = Ed25519PrivateKey.from_private_bytes(bytes.fromhex((fellow.dir / "node.key").read_text()))
        peer = Peer(builder.net, socket.create_connection(("127.0.0.1", builder.port)), identity, True, None, None)
        wait(lambda: peer.is_up, "the link")
        asked, wrong = [hash_of(header) for header in peer.headers()], 0
        need(len(asked) == BLOCKS, "the builder did not list its blocks")
        for _ in range(ROUNDS):
            requests = [message for block in asked for message in [bytes([2, OUTLINE_Q]) + block, *[ASK] * 8]]
            send_together(peer, {TIP_LANE: requests, USUAL_LANE: [FLOOR]})
            answered = [hash_of(peer.responses.get(timeout=10)[6:152]) for _ in asked]
            need(sorted(answered) == sorted(asked), "an outline was not served")
            wrong += answered != asked
        return wrong


@case
def a_busy_node_answers_block_requests_in_order() -> None:
    need(rounds_out_of_order("never") == 0, "the answers were out of order without that thread too")
    wrong = rounds_out_of_order("always")
    promise(wrong == 0, f"the answers came out of order in {wrong} of {ROUNDS} rounds")
