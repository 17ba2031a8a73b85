# damaged-chain-ends-the-process

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** a check of clients' records against the promises
- **Cases:** none
- **Tests:** `damaged_coins_do_not_end_a_node`, `a_node_with_damaged_coins_saves_offers_and_climbs_until_it_has_new_ones`

## How it showed

A node exits if its coins are damaged, if its chain is unreadable, or when it gives up a lost block, although no fault should make a node exit. Nothing looks after its packages until it is started again, which the unit in `deploy` does after 2 s. Use that unit or another supervisor. A builder that is started during a lasting outage of `chain/` goes on without its chain until it is restarted, so restart it once the disk is back.

## Cause

Only a start can make the coins again, and that start is left to the supervisor.

## Tried

The node ran its own command again, in the same process: from a panic hook after a failed read, and after a start or a run that ended in damage or an I/O error. It paused 2 s if the fault might last. That passed the test above, but was undone, since a black-box check of the fix found four bugs in it:

- SIGHUP or SIGXFSZ killed a node that was starting again, before it had set its handlers: 2 of 2 runs each. systemd counts death by SIGHUP as clean, and would not start it again.
- With `node.key` on the failing disk, as in the shipped layout, the node still exited: 2 of 2.
- A restart from a job's thread left the whole node at nice 10: 2 of 2.
- Five seconds without reads of `chain/` left a lone builder answering -28 after its disk was back: 2 of 2. The second start goes on without the chain, and never looks again. A supervisor's restarts should do the same, though that was not run.

The hook also swallowed the panic that other tests look for. Their checks that the node did not die became vacuous: the steps of a case of [read-error-aborts-the-node](read-error-aborts-the-node.md) passed while the node panicked. `ferro faults` could not see a restart on a full disk, which took no log line.

## Fix

A coin that cannot be read counts as missing, so nothing is accepted on its account. From then on every read, status and refusal is -28, and no record is taken for conflicted. The node goes on
saving, offering and climbing. A job looks at the disk every 2 s, and nothing more happens while that is away or read-only. So no start of its own meets the outage. A node that its operator starts during one looks in the same way, and restarts once its files are back.

The node then makes new coins from a [snapshot](../snapshots.md), beside the old, and restarts itself from the main thread. With a short chain or no snapshot it restarts at once, and validates its own blocks again.

## Cost

A package that spends an unreadable coin gets -28 until then. The restart ends the clients' connections and empties the pool. A block that becomes unreadable between two reads of one reorganization
still restarts the node at once.
