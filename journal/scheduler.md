# One scheduler, and a thread for the links

## The problem

Under attack, a slow rescue mostly waited in the builder's intake, behind repair traffic that shared its link, its line and its account. The intake got one slice in each turn, and
half of the main thread went to sockets. The main loop shared its time by five rules that the simulator did not run.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| What is the order? | Five classes go in order for some milliseconds, and share by weight while several stay busy. | Strict order, which starves. Weights alone would put slices of gossip inside a burst of rescues. |
| Where does a first rescue go, from a link with no credit? | Among the strangers, in a line of its own. | Among the rescues. Free identities would then have the largest share. |
| Who gets the verifier? | Each class may always have 16 light checks and one heavy. | Only the scheduler's order. A class that finds no room is not waiting, so it would never be owed a turn. |
| When do the links get a thread? | While the node uses 0.4 of a core and hardly waits for one. They move both ways at run time. | By the number of cores. Every relay on a crowded host sees them all. |
| Where does a backlog wait then? | In the sockets. Each class of link has a queue of 16 or 128 events. | One long channel, in which nothing can overtake. |

Those alternatives were reasoned, and not built. Naps, the wary pace, the inputs' share, the strangers' turn, delayed receipts and the intake's rest are gone.

## Measured

`lab/tools/compare-nodes --seconds 15 --rate 1500 --seed 77` with 12 nodes and 3 builders, on four busy cores, in release builds without LTO or a renewed profile. Repair then had a weight of 4.

| µs of CPU for each transaction | A relay | Its main thread | A builder | Its main thread |
|---|--:|--:|--:|--:|
| Before | 74.2 | 50.7 | 88.5 | 65.8 |
| The scheduler | 74.8 | 51.5 | 91.7 | 69.3 |
| With `link_thread = "always"` | 104.1 | 46.6 | 101.8 | 47.2 |

So a calm relay would pay 39% for a thread, which is why it gets none.

With carriers, the rescues' links and the scheduler, two runs of `ferro bench --hostile` on 32 cores had rescues wait 1 ms in the intake. In the reorganization the first builder had one after 0.11 to 0.13 s
at the median, but the last after 2.6 to 3.0 s, where it had been about 0.6 s before carriers and 1.5 to 1.9 s with them alone. The gates failed.

Then retries got smaller budgets. These are three alternated runs of `ferro bench --hostile --seconds 10 --without split-relay,split-flush --seed 9202`, on 32 idle cores, without LTO.

| p99, s | Without | With the scheduler and the thread |
|---|---|---|
| By courier: the storm | 0.78, 0.57, 1.07 | 0.28, 0.28, 0.35 |
| flooded | 1.23, 0.66, 0.50 | 0.27, 0.32, 0.31 |
| the reorganization | 7.41, 2.28, 1.72 | 0.97, 0.66, 1.52 |
| The reply | 0.22, 0.16, 0.09 | **0.76**, 0.16, **1.20** |
| One peer, and no courier | 3.2, 1.4, 1.2 | **4.4, 2.8, 3.9** |
| `sendrawtransaction` in the reorganization | 9.5, 3.5, 5.2 | 7.3, 7.6, 8.7 |
| Late payments, of about 500 | 94, 35, 0 | 24, 40, 43 |

No rescue was late, but those payments still fail the gates. A builder took 202 µs for each transaction instead of 190, and read 7.7 bytes for each byte instead of 5.4.

## What went wrong

- **Repair first had a third of gossip's weight.** But a rescue that is offered again, or carried, comes by the same links. It now has the same weight.
- **The transport never knew a dialled link for a gossip link.** It looked for the greeting in the first message, which there is a list of contacts.
- **The simulator capped the charge for a turn, and priced a courier's transactions as starved gossip.** Three of its tests failed. Both were changed together, so their shares are not known.

## What is left

- The scheduler and the thread have not been timed apart under `--hostile`, and the weights are not tuned. What got worse there has not been traced.
- Gossip's quota still sheds, requests still have a grace, and pool sync still paces its pages. Blocks are validated on other threads, which the scheduler cannot favour.
- Pool sync counts as new transactions, and all of delivery's timers as rescues. So do all of a node's own clients, whose calls must keep their order.
- Gossip still gathers for `gather_ms`, and the simulator does not run that.

## The shares at present

**Time is shared among classes, because identities are free.** When a node is busy, its main loop gives 8 parts to rescues, 6 to wallets' questions, 6 to the chain's tip, 8 to carried payments, 3 to gossip, 3 to other nodes' retries and questions, and 1 to strangers. A *stranger* is a link that anyone could have opened, and that has brought no fees. So ten thousand hostile links get no more time than ten. Within a class, the link that has lately cost least goes first. A node that is behind gives more to [the class by which it catches up](returning-builders.md#payments).

**Fees buy a better class.** Each sat of new fees that a link brings earns it 1 µs of credit, up to 1 s. A courier's credit follows its identity to a new link, and a builder remembers at least 16,384 couriers until it restarts.
