import contextlib
import errno
import shutil
import threading
import time

from common import need
from disk import Disk, SECTOR, Site, chain_of_nine, heights_answered, rescue, soon, zero
from ferro import Node, RpcError, Tx, coin
from verdicts import asserting_case


@asserting_case
def lock_is_held_until_the_last_write_to_the_chain():
    """docs/spec.md §1: "Killing, pausing, cutting off or restarting a node may cost time, never a right answer."

    A relay is stopped while it saves a block on a slow disk, and is started again as soon as the lock allows."""
    for is_early in (False, True):
        with Site() as site:
            builder, old = site.node("builder").start(), site.node("relay")
            disk = Disk(old.home)
            old.start(disk=disk)
            dropped, kept = Tx([coin(1)], 1_000), Tx([coin(2)], 1_000)
            slow = disk.rule("sync", ".block", "hold")
            first = builder.block(dropped)
            need(soon(lambda: disk.hits(slow)), "the relay did not start to save the block")
            old.stop()
            builder.invalidateblock(first)
            second = builder.block(kept)
            new = site.node("relay")
            for _ in range(5 if is_early else 0):
                if new.launch().comes_up():
                    break
                time.sleep(0.2)
            overlaps = is_early and new.runs() and old.runs()
            if overlaps:
                need(soon(lambda: new.getbestblockhash() == second and any(new.data.glob("chain/*.run"))), "the new process did not catch up")
                time.sleep(0.5)
            disk.lift(slow)
            old.process.wait(30)
            if not overlaps:
                new.start()
            time.sleep(0.5)
            for _ in range(2):
                tip = builder.block()
                need(soon(lambda: not new.runs() or new.getbestblockhash() == tip), "the relay did not follow")
            time.sleep(8 if overlaps else 0)  # until it answers from its disk, and not from its memory
            assert new.runs(), f"two processes used the directory at once, and the second then died: {new.last_words()}"
            seen = {name: new.gettxout(tx.txid, 0, False) is not None for name, tx in (("confirmed", kept), ("dropped", dropped))}
            is_right = seen == {"confirmed": True, "dropped": False}
            need(is_early or is_right, f"the control gave {seen}")
            if not is_right:
                tip = builder.block(Tx([kept.out(0)], 1_000))
                follows = soon(lambda: new.getbestblockhash() == tip, 5)
                raise AssertionError(f"a second process got the lock while the first was still writing the chain. Then gettxout found {seen}, "
                                     f"and it {'followed' if follows else 'refused'} a valid block that spends the confirmed coin: {new.last_words()}")
            assert not overlaps, "a second process got the lock while the first was still writing the chain"


def relay_with_a_confirmed_coin(site):
    builder, relay = site.node("builder").start(), site.node("relay").start()
    funding = Tx([coin(1)], 1_000, outputs=2)
    builder.block(funding)
    tip = builder.mine(8)[-1]
    need(soon(lambda: relay.getbestblockhash() == tip), "the relay did not follow")
    return builder, relay, funding


@asserting_case
def bad_sector_in_the_chain_costs_only_time():
    """Promise 4: a saved package is "rebroadcast after restarts". docs/operating.md: the chain "is fetched again".

    A disk reports a bad sector as EIO, and so do file systems that have checksums. The control damages the same sector's bytes."""
    for is_eio in (False, True):
        with Site() as site:
            builder, relay, funding = relay_with_a_confirmed_coin(site)
            payment = Tx([funding.out(0)], 2_000)
            relay.accept(payment)
            time.sleep(0.5)
            relay.shut_down(), builder.shut_down()
            builder.start()
            disk, deaths = Disk(relay.home), []
            if is_eio:
                disk.rule("read", "chain/ledger", "bad-sector", span=(0, SECTOR))
            else:
                with open(relay.data / "chain" / "ledger", "r+b") as ledger:
                    ledger.write(bytes(SECTOR))
            for _ in range(5):  # as `Restart=on-failure` does
                relay.launch(disk=disk)
                if soon(lambda: not relay.runs() or builder.holds(payment), 20) and relay.runs():
                    break
                relay.kill()
                deaths.append(relay.process.returncode)
            need(is_eio or builder.holds(payment), f"the control did not recover: {relay.last_words()}")
            assert builder.holds(payment), f"five starts ended with {deaths}, and the saved package was never sent again: {relay.last_words()}"


@asserting_case
def one_failed_read_of_the_chain_does_not_kill_the_node():
    """docs/spec.md: "A disk that fails later gives `storage-failed`, and the node goes on relaying.\""""
    for fails in (False, True):
        with Site() as site:
            _, relay, funding = relay_with_a_confirmed_coin(site)
            time.sleep(0.5)
            relay.shut_down()
            disk = Disk(relay.home)
            relay.start(disk=disk)
            rule = disk.rule("read", "chain/", errno.EIO, times=int(fails))
            with contextlib.suppress(ConnectionError, RpcError):
                relay.submit(Tx([funding.out(0)], 2_000))
            need(disk.hits(rule) == fails, "the chain was not read")
            time.sleep(0.5)
            assert relay.runs(), f"one read failed, and the node died of signal {-relay.process.returncode}: {relay.last_words()}"


@asserting_case
def store_that_is_known_to_be_damaged_acknowledges_nothing_in_vain():
    """Promise 4: an acknowledged package is "rebroadcast after restarts".

    One bit flips in a record that has already ended. The node meets it while cleaning, and is then given a new package."""
    for is_damaged in (False, True):
        with Site() as site:
            node = site.node("builder").start()
            parent = Tx([coin(0)], 0, anchor=True, pad=90_000)
            bumps = [(parent, Tx([parent.anchor, coin(1)], 100_000 + 2_000 * at)) for at in range(70)]
            node.accept(*bumps[0]), node.accept(*bumps[1])
            first = min(node.data.glob("saved/*.segment"))
            if is_damaged:
                with open(first, "r+b") as segment:
                    segment.seek(40_000), segment.write(b"\x01")
            for package in bumps[2:]:
                node.submit(*package)
            need(soon(lambda: not first.exists() or "damaged" in node.log.read_text()), "the old file was not cleaned")
            package = rescue(5, 10_000)
            if node.submit(*package)["package_msg"] != "success":
                need(is_damaged, "the control was refused")
                continue
            warnings = node.getblockchaininfo()["warnings"]
            node.shut_down()
            is_sent = node.launch().comes_up() and soon(lambda: node.holds(*package))
            need(is_damaged or is_sent, "the control lost it")
            assert is_sent, (f"it logged the damage, and then acknowledged a package with the warnings {warnings}. "
                             f"After a clean restart: {node.last_words()}")


@asserting_case
def ancestor_from_an_undone_block_outlasts_a_kill():
    """Promise 4: "rebroadcast after restarts until it confirms or is replaced".

    A child is saved after its parent confirmed. The parent is too large to be saved with it. A reorganization undoes the parent's
    block, and the node is killed once the chain is on disk, while its write to the saved packages is still under way."""
    for is_slow in (False, True):
        with Site() as site:
            node = site.node("builder")
            disk = Disk(node.home)
            parent = Tx([coin(0)], 50_000, outputs=2, pad=42_000)
            child = Tx([parent.out(0)], 10_000)
            block = node.start(disk=disk).block(parent)
            node.accept(child)
            rule = disk.rule("write", "saved/", "hold", times=int(is_slow))
            reply = threading.Thread(target=lambda: soon(lambda: Node(node.entry).invalidateblock(block) is None, 0.1), daemon=True)
            reply.start(), reply.join(3), time.sleep(0.5)
            node.kill(), disk.lift(rule)
            if node.start().getbestblockhash() == block:
                node.invalidateblock(block)
            is_sent = soon(lambda: node.holds(parent, child), 5)
            need(is_slow or is_sent, "the control was not offered")
            assert is_sent, (f"the child waits for good with {node.getpackagestatus(child.txid).get('refusal', {}).get('reason')}, although the "
                             f"node has the undone block: {parent.txid in node.getblock(block)['tx']}")


@asserting_case
def ancestor_from_an_undone_block_outlasts_a_kill_on_a_sound_disk():
    """The same with nothing slowed: the undone blocks have 300,000 transactions, under two full blocks, and take a while to go through.
    The control waits five seconds before the kill."""
    filling = [[Tx([coin(1_000 + 100_000 * block + at)], 300) for at in range(100_000)] for block in range(3)]
    for is_prompt in (False, True):
        with Site() as site:
            node, parent = site.node("builder").start(), Tx([coin(0)], 50_000, outputs=2, pad=42_000)
            child = Tx([parent.out(0)], 10_000)
            first, *_ = node.block(*filling[0]), node.block(*filling[1]), node.block(*filling[2], parent)
            node.accept(child)
            node.invalidateblock(first)
            time.sleep(0 if is_prompt else 5)
            node.kill()
            need(node.start().getblockcount() == 0, "the reorganization was not saved")
            is_sent = soon(lambda: node.holds(parent, child), 5)
            need(is_prompt or is_sent, "the control was not offered")
            assert is_sent, f"the child waits for good with {node.getpackagestatus(child.txid).get('refusal', {}).get('reason')}"


@asserting_case
def block_file_that_goes_missing_does_not_freeze_the_tip():
    """docs/spec.md §2: "Most work wins". A damaged block stops the node, which then fetches the chain again. So should a missing one."""
    for is_missing in (False, True):
        with Site() as site:
            builder, relay, _ = relay_with_a_confirmed_coin(site)
            time.sleep(0.5)
            relay.shut_down(), relay.start()
            old = builder.getbestblockhash()
            path = relay.data / "chain" / f"{old}.block"
            path.unlink() if is_missing else path.write_bytes(bytes(path.stat().st_size))
            builder.invalidateblock(old)
            tip = builder.mine(3)[-1]

            def follows():
                if not relay.runs():  # as `Restart=on-failure` does
                    relay.launch()
                return relay.getbestblockhash() == tip
            is_there = soon(follows, 20)
            need(is_missing or is_there, "the control did not recover")
            assert is_there, f"after 20 s it still answers from the branch that lost: {relay.last_words()}"


@asserting_case
def one_failed_open_during_a_reorganization_does_not_kill_the_node():
    """A node that is out of file descriptors for a moment must wait, as it does when the same call fails a little sooner (the control)."""
    for skip in (0, 10):
        with Site() as site:
            node = site.node("builder").start()
            node.accept(*rescue(0, 5_000))
            first = node.mine(10)[0]
            node.shut_down()
            disk = Disk(node.home)
            node.start(disk=disk)
            rule = disk.rule("open", ".block", errno.EMFILE, skip=skip, times=1)
            with contextlib.suppress(ConnectionError, RpcError):
                node.invalidateblock(first)
            soon(lambda: not node.runs() or node.getblockcount() == 0)
            need(skip or disk.hits(rule) and node.runs(), "the control did not survive")
            assert node.runs(), f"it died of signal {-node.process.returncode}: {node.last_words()}"


@asserting_case
def invalidateblock_that_succeeded_outlasts_a_restart():
    """docs/rpc.md: `invalidateblock` "rules out a block and its descendants, on this node only and for good"."""
    for is_full in (False, True):
        with Site() as site:
            node = site.node("builder")
            disk = Disk(node.home)
            block = node.start(disk=disk).mine(3)[-1]
            rule = disk.rule("write", "chain/", errno.ENOSPC, times=10**9 * is_full)
            try:
                node.invalidateblock(block)
            except RpcError:
                need(is_full, "the control was refused")
                continue
            node.shut_down()
            disk.lift(rule)
            is_back = node.start().getbestblockhash() == block
            need(is_full or not is_back, "the control forgot it")
            assert not is_back, "it succeeded although nothing could be written, and after a clean restart that block is the tip again"


@asserting_case
def invalidateblock_outlasts_damage_to_the_chain():
    """The same promise. A node that fetches its chain again must not follow what its operator has ruled out."""
    for is_damaged in (False, True):
        with Site() as site:
            builder, relay = site.node("builder").start(), site.node("relay").start()
            blocks = builder.mine(3)
            need(soon(lambda: relay.getbestblockhash() == blocks[-1]), "the relay did not follow")
            relay.invalidateblock(blocks[-1])
            relay.shut_down()
            if is_damaged:
                (relay.data / "chain" / f"{blocks[0]}.block").unlink()
            relay.start()
            is_back = soon(lambda: relay.getbestblockhash() == blocks[-1], 3)
            need(is_damaged or not is_back, "the control forgot it")
            assert not is_back, "one old block's file was lost, and the node now follows the block that was ruled out"


@asserting_case
def ledger_from_another_copy_of_the_chain_is_noticed():
    """docs/testing.md, the chain's store: "Every answer is that of one past commit, or it says that it is damaged and starts over."

    A copy of one node's `chain` over another's that stops just before `log`, the last name, leaves this state."""
    for is_mixed in (False, True):
        with Site() as site:
            builder, relay, funding = relay_with_a_confirmed_coin(site)
            time.sleep(0.5)
            relay.shut_down()
            if is_mixed:
                shutil.copy(builder.data / "chain" / "ledger", relay.data / "chain" / "ledger")
            answers = []
            for _ in range(3):
                with contextlib.suppress(ConnectionError, RpcError):
                    if relay.launch().comes_up():
                        answers.append(relay.gettxout(funding.txid, 0, False))
                        break
                relay.kill()
            need(answers and (is_mixed or answers[0]), "the relay gave no answer")
            if not answers[0]:
                tip = builder.block(Tx([funding.out(0)], 1_000))
                follows = soon(lambda: relay.getbestblockhash() == tip, 5)
                raise AssertionError(f"gettxout says that an unspent coin does not exist, and the node {'followed' if follows else 'refused'} "
                                     f"a valid block that spends it: {relay.last_words()}")


@asserting_case
def block_file_from_another_copy_of_the_chain_is_noticed():
    """The same promise. A block's file is copied from a node that once had a stale block, as one would to mend a lost file."""
    for is_mixed in (False, True):
        with Site() as site:
            builder, txs = site.node("builder").start(), [Tx([coin(at)], 1_000 * at) for at in (1, 2, 3)]
            builder.invalidateblock(builder.block(txs[0]))
            blocks = [builder.block(tx) for tx in txs[1:]]
            relay = site.node("relay").start()
            need(soon(lambda: (relay.data / "chain" / f"{blocks[1]}.block").exists()), "the relay did not follow")
            time.sleep(0.5)
            relay.shut_down()
            if is_mixed:
                shutil.copy(builder.data / "chain" / f"{blocks[0]}.block", relay.data / "chain")
            try:
                is_right = relay.start().getrawtransaction(txs[1].txid) == txs[1].hex
            except (ConnectionError, RpcError):
                need(is_mixed, "the control gave no answer")
                continue
            need(is_mixed or is_right, "the control was wrong")
            assert is_right, "getrawtransaction gives, with no error, that transaction's inputs joined to another's outputs"


@asserting_case
def lone_builder_with_damaged_coins_keeps_its_chain():
    """Nothing that was confirmed as saved may be lost. A builder's own blocks are whole in their files."""
    for pattern in ("nothing", "*.run", "ledger", "log"):
        with Site() as site:
            builder = site.node("builder").start()
            funding = chain_of_nine(builder)
            builder.shut_down(), zero(builder, pattern)
            heights = heights_answered(builder, funding)
            need(heights == {9} or pattern != "nothing", "the control lost its chain")
            assert heights == {9}, f"with {pattern} zeroed, it answered from {heights} and not from height 9"


@asserting_case
def lone_builder_that_lost_coins_and_a_block_waits_for_its_operator():
    """A fault "may cost time, but never a right answer". That holds through restarts."""
    with Site() as site:
        builder = site.node("builder").start()
        funding, first = chain_of_nine(builder), builder.getblockhash(1)
        builder.shut_down(), zero(builder, "*.run"), zero(builder, f"{first}.block")
        for _ in range(2):
            heights = heights_answered(builder, funding)
            assert not heights, f"it answered from {heights}, and had nine blocks"
        assert len(list(builder.data.glob("chain/*.block"))) == 9, "intact blocks were deleted"
        builder.launch()
        need(soon(lambda: builder.assumeready(0) is None) and builder.mine(1), "the operator's word did not count")


@asserting_case
def one_fellows_word_costs_a_builder_no_intact_block():
    """Of two builders, one has the only copy of 97 blocks, and the first of those is damaged. It may follow the other,
    but when a relay brings that block back, those after it must still be there."""
    with Site(("builder", "fellow")) as site:
        builder, fellow = site.node("builder").launch(), site.node("fellow").start()
        relay = site.node("relay").start()
        need(builder.comes_up(), "the builder did not start")
        builder.mine(3)
        need(soon(lambda: fellow.getblockcount() == 3), "the fellow did not follow")
        fellow.setnetworkactive(False)
        lost = builder.mine(1)[0]
        need(soon(lambda: relay.getblockcount() == 4), "the relay did not follow")
        relay.shut_down()
        tip = builder.mine(96)[-1]
        builder.shut_down(), zero(builder, f"{lost}.block")
        builder.launch(), fellow.setnetworkactive(True)
        need(soon(lambda: builder.getblockcount() == 3, 60), "the builder did not give up its chain, and follow its fellow")
        relay.launch()
        assert soon(lambda: fellow.getbestblockhash() == tip, 30), f"the chain stays at height {builder.getblockcount()} of 100"


@asserting_case
def pruned_relay_with_damage_needs_no_second_ledger():
    """docs/operating.md: "A relay that has pruned fetches the whole chain instead." Its ledger is most of its disk."""
    for pattern in ("*.run", "ledger", "log"):
        with Site() as site:
            builder, relay = site.node("builder").start(), site.node("relay", "[chain]\nkeep_bytes = 1").start()
            funding = Tx([coin(1)], 100_000, outputs=1_000)
            builder.block(funding)
            for _ in range(8):
                tip = builder.mine(1)[0]
                need(soon(lambda: relay.getbestblockhash() == tip), "the relay did not follow")
            need(soon(lambda: relay.getblockchaininfo()["pruneheight"] == 8), "the relay did not prune")
            relay.shut_down(), zero(relay, pattern)
            before = (relay.data / "chain/ledger").stat().st_size
            assert heights_answered(relay, funding) == {9}, f"with {pattern} zeroed, it did not come back"
            after = (relay.data / "chain/ledger").stat().st_size
            assert after < 1.5 * before, f"with {pattern} zeroed, its ledger grew from {before} to {after} bytes"


@asserting_case
def conflict_of_a_pruned_parent_is_seen():
    """§4: a record is `unknown`, and not `waiting`, if an ancestor "is in neither the chain, the pool nor the record"."""
    with Site() as site:
        builder, relay = site.node("builder").start(), site.node("relay", "[chain]\nkeep_bytes = 1").start()
        grandparent = Tx([coin(1)], 1_000)
        parent = Tx([grandparent.out(0)], 1_000)
        child = Tx([parent.out(0)], 1_000)
        builder.block(grandparent), builder.block(parent), builder.mine(4)
        need(soon(lambda: relay.getblockchaininfo()["pruneheight"] == 5), "the relay did not prune")
        relay.shut_down(), relay.start().sendrawtransaction(child.hex), relay.shut_down()
        builder.invalidateblock(builder.getblockhash(1))
        builder.block(Tx([coin(1)], 500)), builder.mine(6), relay.launch()
        need(soon(lambda: relay.getblockcount() == 7, 30), "the relay did not start over")
        status = relay.getpackagestatus(child.txid)
        assert (status["state"], status.get("missing")) == ("unknown", parent.txid), status
