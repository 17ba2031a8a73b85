# Checking signatures off the main loop

**The problem.** `Pool::submit` checked every signature itself. With real ECDSA a transaction of our
traffic costs 45 to 70 µs more, depending on the machine, and all of it held the main loop.
`ferro throughput --rate 20000 --ecdsa --seconds 8`, on a shared machine, passed on 12,800 a second,
and rescues took 2.1 s to cross the node at p99, against 0.6 s when it keeps up. It also blamed its
peers for its own backlog: 62,552 timeouts, and 29,297 transactions fetched twice.

**Options.** Only the last was built. The others were dropped on paper.

- *A cache that the verifier consults*, filled by jobs as deliveries arrive. It is state shared
  between threads, so whether a lookup hits would depend on timing. It would also check the signatures
  of junk that the pool refuses for nothing.
- *One job for each delivery, judged in order.* Simple, but a rescue then waits behind the whole
  window of its link.
- *A dry run, a job, then the real thing* (`gossip/checking.rs`, since replaced by [the intake](intake.md)).
  The pool says what is left to check if a package passes all else. A job carries that, and the package
  is then submitted without signatures. Nothing is shared, and junk still costs least.

The price is judging twice. It does not show: on a quiet machine the main loop spent 8.0 µs on each
transaction with real signatures, and 8.3 with simulated ones (one run each, at 20,000 and 50,000 a
second). Cheap signatures skip all of this, after a look at the first byte of each witness.
[docs/throughput.md](runs/throughput.md) has the results.

**Order.** Deliveries are no longer judged in the order of their arrival. The only order that matters
is parents first, and without it a child would be refused, parked and charged to an honest peer. So a
child waits for the held package that it spends from. Otherwise peers take turns, and each one's best
goes first. One queue by feerate for all would let a peer's window fill with cheap packages that never
move, and then its rescues would not even be asked for.

**Bounds.** What waits counts against its sender's window. Eight jobs of 64 signatures are out at most,
so a block's validation never queues behind more than a few milliseconds. A signature that was checked
in vain is charged. A bad one is checked again by the pool, so that blame has one source.

**What we got wrong.**

- The first version (58d48cb) let any peer hang the node: two packages that spend from each other woke
  each other for ever. See [bugs.md](bugs.md). Now a package waits only for an earlier one.
- Best first alone let a peer take a rescue hostage on a saturated node, by delivering it first with
  cheap relatives and keeping its own line busy. This was found by reading, and was never acted out.
  A quarter of each job now goes to the oldest.
- Skipping signatures is sound only for the members that were checked. One that was passed over, because
  its twin was pooled or it was confirmed, can be new by the time the job ends. Such a package is judged
  on the spot.

**Not done.** Local calls, couriers' parcels, express pushes and second tries of parked packages are
still checked on the main loop. At 2,000 rescues a second with two real signatures each, that would be
about a fifth of it.
