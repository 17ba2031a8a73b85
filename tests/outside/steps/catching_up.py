"""Watches a pruning relay catch up."""
import time

from ferro import RpcError

KEEPS_24 = "[chain]\nkeep_blocks = 24\n"


def answers_from(node, tip, seconds):
    """For how long it goes on answering from that tip: in all, and without `may_be_stale`."""
    began, answered, sure, info = time.monotonic(), 0, 0, None
    while time.monotonic() < began + seconds:
        try:
            info = node.getblockchaininfo()
        except (OSError, RpcError):
            break
        if info["bestblockhash"] != tip:
            break
        answered = time.monotonic() - began
        sure = sure if info["may_be_stale"] else answered
        time.sleep(0.2)
    return round(answered), round(sure), info
