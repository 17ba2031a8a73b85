# Throttled links: starving gossip with less junk than a flood

*Since replaced by [slow gossip](slow-gossip.md).*

A separate check attacked the newer defences of gossip, with the source in hand. No arithmetic crash was found, by reading or
by [fuzzing](runs/fuzzing.md#results). One way to exhaust memory was, and six ways to keep a payment from crossing an honest link.
The output is in `070efa2:results/throttled-links.txt`.

## The kind of bug

A receiver fetches the best feerate first. The sender ranks its offers only during a flood, which starts at 5 MiB or 10,000 transactions a second.
Between the two lay an unstated assumption: **below that rate, a link carries all that is offered.** Whatever makes a link carry less lets
junk that outbids a payment hold it back for ever, and nobody sees a flood. The junk need not be paid for if it conflicts at the builders.

These times are simulated, for one link, by `cargo test -p ferro-relay --lib throttling -- --nocapture --include-ignored`. *Never* is over 30 s.

| Junk | Why the link was slow | Before | After |
|---|---|--:|--:|
| 1,000 a second, which each end has with another witness, or which arrive another way once asked for | Each answer was a second copy, and those shrank the quota to 16. | never | 0.13 s |
| 10 MB a second, each refused once beforehand, on a round trip of 0.3 s | What is offered *again* did not count toward a flood. | never | 0.49 s |
| 50 to 100 orphans a second, while 100 strangers take all that they can | Their relatives put an honest stranger in line with the others, and answers go in order. | never | 0.13 s |
| 1,500 orphans a second, in clusters of fifty | Each question about relatives costs 3 kB of an allowance of 4 MiB/s. | never | 0.40 s |
| Twenty heavy transactions whose coins keep becoming vacant, among those strangers | The answer to `Vacant` was not paid for, so fetching it waited. | never | 0.13 s |
| The same, four times as heavy, with no strangers | The same. | 5.3 s | 0.13 s |

The cures have one rule: **a plain request for what was offered never waits behind anything that an allowance holds back.**

- A second copy shrinks the quota only after that link has had slow outcomes, eight copies for each. Dropping the rule altogether also cures
  the attack, but it was added against [a real collapse](being-behind.md). With 8 or 16 peers feeding a slow node, second copies in seven settings came to
  14,500 with the old rule, 14,800 with the new, and 16,400 with none. Throughput was the same. **The real hostile benchmark was not run for this change.**
- Plain requests overtake questions about relatives, fifteen to one, and a peer owes at most 512 of those. Without that cap the waits were up to 3.8 s.
  We considered refusing such questions when the allowance is low. That would lose honest orphans after a restart or a heal, so they wait at the receiver instead.
- While the strangers' share is scarce, their questions are answered from a small reserve, or with nothing. Our first version paid them from the credit for
  offers. They then took what requests on their way needed, and the link starved again.
- The answer to `Vacant` is paid for at once, and is cut to its lightest 2 MiB. What is cut waits for a pool sync.

`ferro sim` gave the same p99 before and after in nine of ten scenarios, at 40 nodes with no courier and seed 11. In `hostile` it went from 5.53 to 5.56 s.

## Memory without bound

A peer with too many requests waiting was paused for a tick, and then read again. So it added 2,048 requests ten times a second, for ever. On real processes,
99 strangers who asked for one heavy transaction grew a node **from 25 MiB to 1,696 MiB in 40 s**. The pause is now renewed at each tick until the queue has drained, and the
same attack stops at 139 MiB. No test had found it, because the rig and the fuzzer both ignore pauses.

## What is left

Both were ignored tests, and [have since been cured](putting-off.md).

- **A rescue that needs a question about relatives** competes with junk that needs one too, and never arrives if 1,500 orphans a second outbid it.
  The cure would be to offer each transaction at the size of all that the peer lacks, so that the pacer ranks those bytes as well.
- **Double spends end eager relay**, since each needless offer counts sixteen times. Seven hops then take 0.99 s and not 0.23 s.

These were only reasoned about:

- Junk whose verdicts are slow, together with second copies, can still shrink a quota.
- A stranger that helps to serve a rival block can fill it with junk until the download starts over. The strike then goes to whoever delivered last, who may be honest.
- A stranger that claims a tied tip which nobody serves keeps a fork *awaited*, and so puts off the pool sync that follows its adoption. That takes a builder's signature.

## Wrong guesses

A compact message can be longer than the plain one, but the sender already falls back. Conflicts alone, at up to 9,500 a second across the world, delayed nothing.
Twice a test seemed to show one thing and showed another: junk in a shared chunk was a flood after all, and a pin replaced the junk that it should have kept out.
Printing the counters found the fourth attack in the table.
