# damaged-chain-ends-the-process

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Found by:** a check of clients' records against the promises
- **Cases:** none
- **Tests:** `damaged_coins_do_not_end_a_node`

## Known issue

A node exits if its chain's files are damaged or unreadable, and offers none of its packages until it is started again. Run it under a supervisor, such as the unit in `deploy`, and restart a builder once its disk is back.

## Conditions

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

## Left to try

The same restart, with the signals ignored first, the configuration and key read inside the retry, and the `exec` made by a thread at nice 0. A node that started without its chain must try the files again. Every check that a node did not die must also see a restart, by a sign that needs no disk.
