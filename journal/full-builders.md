# A full builder sheds all but rescues

**The problem.** [One schedule of retries](retries.md) stopped six slow builders from taking the others down, but not from being late themselves. Among 12,000 simulated nodes a builder needed 21,800 packets a second. With 60% of that it was still offered 15,000 for a room of 13,100, so its queue dropped a packet in eight. A rescue that is dropped twice takes 10.8 s.

    ferro sim census --nodes 12000

Two things kept the load up. A third of it had nothing to do with the traffic. And nobody knew in time: a queue of 2 s fills in three, while a heartbeat came every five.

## The floor

RESULTS_FLOOR

1. **A listener gets a heartbeat when its last is a period old.** That is 7.5 s among 9,600, and a change still goes round in five. An answer to an Ask counts, and a heartbeat rides along with any receipt.
2. **No link for rescues is dialled to a crowded builder** until the main link has been slowed down, or has 16 requests open. Most nodes have one rescue in minutes, which went by the main link anyway. Forty dials followed it.
3. **Statements are signed in lots of 16.** One tree for 1,200 put 176 bytes into each, and each crosses a builder's network three times. The 190 more signatures a second cost 0.4% of a core.
4. **A builder offers each fellow a quarter of what it has**, in heavy traffic among 24 or more. Delivery has brought nearly all of it, and ten fellows still name the rest.
5. **Nobody asks a crowded builder to vouch.** Its heartbeats do that.

## The shedding

6. **Builders hear each other twice a second.** One that hears most others late is *congested*, and says so for 12 s if that lasts 0.6 s. A stall of its own is over sooner.
7. **A congested builder passes on no payment, and answers no retry and no question.** Those answers cross its queue four times, so they were too late to save a retry. Gossip takes the payment.
8. **One that says so is spared**: it is no entry, is asked nothing, and relays pass on no Ask for it. It beats 2 s less often.
9. **While most say so, builders ask each other a quarter as much**, and a rescue that some have answered gets no second copy for all.
10. **Urgent messages beyond 2,000 a second go in the batches.**

RESULTS_SHED

## Wrong guesses

- **We expected the slower heartbeats of the last page to cure the late rescues.** They took 15 down to 5.
- **A lower floor makes the gate harder**, since the room is 60% of the need, and what was cut could have been shed. Rules 1 to 4 and 6 alone left 11,900 packets for a room of 9,800.
- **We thought the census was held up by one thread.** It uses all that it gets: 22 minutes of CPU for 12,000 nodes in a release build, and 32 without LTO. Its profile is flat, with no function over 7%, since each event finds its node's memory cold. A scan of the builders that was quadratic took 40% of the first seconds, and is gone. So it is hardly faster.
- **The census flattered nothing, but dropped samples.** A time to the 34 was recorded only if it came before that to 95% of all, which left out a calm quarter. All are recorded now.

## Not tried

- Each heartbeat could name the fellows that its builder spares. A node would then learn of a congestion in under 3 s, and not in up to 9. Until it does, it goes on asking: 1,000 packets a second.
- Lateness could be read from statements' stamps, which cost no packet. A spared builder signs none, so heartbeats were needed anyway.
- The probes of a link that is read slowly stay. Five tests of floods need them.
