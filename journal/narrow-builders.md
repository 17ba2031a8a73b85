# A builder behind a narrow network

**The problem.** In [the rehearsal of 312](rehearsals-with-faults.md), six builders of 40 were capped at 20 Mbit/s each way for 15 s. Rescues took up to 9 s to reach them, and payments 13. Since 95% allows two slow builders, that was the whole run's p99.

**We expected a long queue, and it was a short one.** In every second of the cap some rescues still reached builder 7 in 0.1 s, while the median took 2 to 4.5. Its host sent 300 to 760 segments a second again, where it had sent 5.
So packets were dropped, and TCP's waits made the delay. [The rules for full builders](full-builders.md) had been made for the simulator's queue of 2 s. They also left gossip 128 KiB under way from each of 50 peers, and the feed to four followers.

## The rules

1. **A builder asks the kernel.** `TCP_INFO` counts the segments that it has sent again, and those that came out of order. If over a third of its fellows' links show either in two quarters of a second running, its network is full. Late heartbeats still show a long queue.
2. **It is then *narrow*, unless a third of the others say that they are full too.** It passes on no payment, dismisses its followers for 30 s, sends no audits, and gives each peer a sixteenth of its offers. Its fellows hear at once, and send it only rescues.
3. **It fetches payments within one window for all peers**, in the order of their offers if they make the next block. It tells relays to offer it nothing. The window starts at 192 KiB, loses a quarter whenever a sixth of the fellows lose packets, and otherwise gains an eighth.
4. **A flood is no reason.** Losses count only while payments are an eighth of what comes, and the window narrows only while it brings a quarter.

    unshare --net --mount lab/tools/narrow-builder target/release/ferro
