# The floor

After evicting, a pool must refuse what it just threw out, or the same bytes could be relayed in and
evicted for ever. So the floor rises to the best evicted feerate plus the incremental rate. The questions
were how it is held, how it falls, and what happens at its edge. None needed a measurement.

**It is a fraction.** Bitcoin Core keeps sat per 1,000 vbytes. Rounding to that would make a quote wrong by
a few sat for a large package, and quotes are promised to the sat. Ours is a fee and a size. Halving halves
the fee when that is even and doubles the size when it is not. Only a floor set by a chunk that paid over 21 coins
can run out of bits, and it then rounds up by less than a billionth of a sat per vbyte.

**It falls by blocks, not by the clock.** The pool reads no clock, and it is blocks that make room. Core's
half-life of twelve hours is 720 of our blocks: an attacker who flushed the pool once, and cancelled his
flood with one small conflict, would keep a rescue out until long past its deadline. Halving with each
block brings 1,000 sat/vB back to the minimum in ten. The price is that a pool which stays full relearns
its floor after every block.

**That gap is closed by looking ahead.** Just after a block the floor may be far under the worst pooled
chunk. A package between the two would be admitted, relayed and evicted in one step. So admission walks the
index from the back, together with the staged chunks, to see whether enough *strictly* worse chunks exist
to make room. If not, it is refused, and neither the pool nor the floor changes.

**On a tie the pooled chunk stays.** Otherwise equal feerates would push each other out at no cost, and the
verdict would depend on the order among equals, so that a quote could not be exact.

**It applies to chunks.** A parent with no fee is admitted in its child's chunk. If the child then goes, the
parent stays pooled, where a new child can pay for it, but it is first to be evicted, and never in a
template.
