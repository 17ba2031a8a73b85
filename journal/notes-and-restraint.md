# What a member sends its leader, and what it shows the network

The log itself held in every test. These two faults were in what a member does beside it.

## Notes

A *note* asks the leader to log something: parked records, climbs, ancestors or rows. Notes share a link with Raft. Members sent them by a timer, so [one block with many firings stopped all commits](bugs/many-firings-stop-all-commits.md) for 55 s at 100 Mbit/s.

| Option | Verdict |
|---|---|
| Let Raft's messages overtake notes in the channel | The queue is mostly in the kernel and the network, where nothing overtakes. The leader's own notes would still fill its links with entries. |
| Acknowledge each note | A new message, which a member of 5c6418f6 cannot read. It would not see the queue of entries either. |
| Follow each note with a read index, and keep a fixed window | No new message, and the read passes through both queues. But 128 KiB is 1.3 MB/s between members that are 100 ms apart, so 15,000 ladders would wait 30 s before they could climb. |
| The same, with a window that follows the delay | Chosen. |

Only the last was built, and the other figures are reasoned. The window starts at 64 KiB. It grows by what is confirmed while that takes at most 50 ms longer than the quickest confirmation, and otherwise shrinks by half as much. It starts again with a new leader, or after a second without notes.

A member that cannot apply gets no confirmations, so it stops sending notes too.

## Restraint

A ladder near its deadline asks nobody before it climbs, so that a sole survivor meets it. A member that starts gets the tip about 10 ms after its start, and the log up to 100 ms later. So it [paid the top rung of an abandoned ladder](bugs/replaced-member-pays-an-abandoned-ladder.md).

A member is *sure* once a leader has confirmed that it has applied every commit. A start, a stall of 300 ms, a change of leader or a failing disk ends that.

| The member | It shows |
|---|---|
| Is sure | Everything |
| Started or woke under 2 s ago, or has been catching up ever since | Only the calls that it is asked to park |
| Has lost its group, and [may just have had an outage](bugs/returning-member-pays-an-ended-ladder.md) | The same |
| Hears a fit member that is nearer to the log's end | Only what the others may lack: parked calls, and its records from before the group |
| Is none of those, and so may be alone | Everything |

"Nearer" is an order: a follower yields to its leader, and a member without a leader to one that has a leader or has applied more than its own log holds. A leader yields to nobody. So two members never leave a deadline to each other.

Two simpler rules were rejected by reasoning:

- **Wait for as long as a leader is known.** A leader whose followers' disks hang can confirm nothing. After one stall, nobody would meet a deadline.
- **Count the member as not ready.** It would then refuse to park a rescue, just when the group has no leader.
