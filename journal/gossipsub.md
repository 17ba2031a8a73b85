# Gossipsub as an outside baseline

We had only other people's figures for it: at least 150 µs a message, and 5.2 bytes a byte.
[`lab/baselines/gossipsub`](../lab/baselines/gossipsub) runs the real library on our traffic, and
[docs/throughput.md](runs/throughput.md#against-gossipsub) has the tables.

**Making it fair.** It uses our socket and delay code, compiled from the same files, so the links are the
same. A package is one message, which spares it the problem of parents that travel alone. Messages are
unsigned, and are forwarded without validation, so it pays for no pool, signature, block or disk. Its mesh
is the library's default. We did not try peer scoring, a smaller mesh, or several transactions in one
message. Batching would cut its CPU, but not its copies.

**First at 600 tx/s.** From its 220 µs there, we reckoned that 24 nodes would need 14 cores at peak, and we had
eight.

**What we learned.** It is quicker than we are: by a few hundredths of a second for rescues, and four times
for ordinary payments, which we batch on purpose. We had expected silent nodes to hurt it, and a fifth of
them barely did. In a network this small the publisher floods most nodes itself, so this says little about
12,000. It pays for that with four to six times our CPU, though ours includes the whole node, and about as many
times our bytes. Ordinary payments can wait half a second for a block that comes once a minute, and
the bytes are paid by every node for ever, so we keep announcing.

**Then at 3,000.** That reckoning was too high. A busier node handles more messages each time it wakes, and
gossipsub fell to 141 to 168 µs with twelve nodes, and to about 100 when the machine was full. Ours was 32 to 60
with twelve, so the gap in CPU at peak is about three times, not four. The gap in bytes stayed at five.
Eight cores carry twelve of its nodes, but not their bursts. With 24 it fell seconds behind and lost up to 4% of
the traffic, where ours left half of the machine idle. That is a finding about cost, not about its protocol: we did
not give it a machine for each node. The withholders were not run again at this rate.
