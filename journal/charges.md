# Charging accounts

**Every stored byte, row and place in a queue has an owner. One function, `Allowance::charge`, says whether a named account's call fits. What cannot be refused is trimmed from the owner that has too much.**

## The problem

[Accounts](accounts.md) were built by widening "the wallet" to many wallets. One predicate, in 30 places, meant both "gets events" and "is trusted". So each exception that was made for the operator's own wallet was open to a customer:

| Exception | What a quota of 1 MB, or the default, then stored |
|---|---|
| [A repeated arming passes](bugs/armed-repeats-pass-an-accounts-quota.md) | 19.5 MB |
| [A repeated submission passes](bugs/resent-firings-pass-an-accounts-quota.md) | 23 MB |
| [A bump passes](bugs/accounts-bumps-fill-the-nodes-quota.md) | 22 MB |
| [Settled records are free](bugs/settled-records-let-an-account-fill-the-disk.md) | 452 MB in seconds, with no coin |
| [Ended records refuse no rescue](bugs/accounts-ended-records-stop-all-payments.md) | 54 MB, which stopped all payments |
| [A removal always leaves a tombstone](bugs/account-fills-the-node-with-tombstones.md) | 1.8 GB in 91 s |

## The rule

Each of an account's two quotas, counted as at least 256 KiB for all but the first line, bounds its own side:

| A call that | Passes while |
|---|---|
| is new | live records fit one quota, and settled ones two, beyond four bytes for each sat that they paid, [unless it adds nothing to those](#what-the-past-may-refuse) |
| replaces something, and adds nothing | always |
| at most doubles what it replaces | live and settled records fit four quotas |
| replaces something much smaller | live records also fit two quotas |

Payments get three quarters of the first line. New records stop at three quotas, so the fourth is always there for bumps. Ended records take four more of `quota_bytes` for a minute, and a quarter over one after that.

## What the past may refuse

As first built, two quotas of settled bytes refused every new record. Honest use got there by [copies of confirmed ancestors](bugs/confirmed-ancestors-shut-out-an-accounts-rescues.md), and by [the marks of old slots](bugs/old-slots-shut-out-an-accounts-armings.md). These were weighed by reading:

| Option | Verdict |
|---|---|
| Forget the deepest settled records | No. Nothing saved is dropped to make room, and a mark never is. |
| Do not charge what the wallet has not sent | No. Each record of 200 bytes could then store 32 KiB. |
| Strip the copies at six confirmations | It rewrites records at each block, and still refuses for six blocks. |
| Keep large copies only while half a quota is free | Chosen. They were always kept only as far as they fit. |
| Let the past refuse only what would add to it | Chosen too. A rescue that pays for its size adds nothing if it confirms, and only a new slot adds a mark. |

A fee is only a promise, so all new records still stop at three quotas in all.

## The options

The first two were weighed by their arithmetic, and not built.

| Option | Verdict |
|---|---|
| Give an account the strangers' bound: a quota of unpaid bytes in 144 blocks, charged at the call | No. A ladder of 32 rungs takes 8,063 bytes, of which its 1,000 sat pay for 4,000. New ladders would stop after about 4,100, and *bumps* after twice that, though all had confirmed. That count is also lost at a restart. |
| Always pass a bump that at most doubles | Not without a ceiling. Fifteen doublings take 250 bytes to 8 MB, for each record. |
| Leave an account's excess out of the node's own quota | No. Only calls bring allowances, so after a restart or an election the node could not tell the excess. The manual asks for four times the sum instead. |
| Refuse rescues for ended bytes | No. An honest herd of 15,000 closes with four bumps each ends 27 MB in under a minute. |
| Forget young abandonments too | No. An abandonment must outlive its reply, and is what stops a late call. Four quotas of them in one minute refuse new records instead. |
| One cap on tombstones, watches first | No. An entry cannot remove what it adds, so a flood of watches would still push out 2,048 of armings. Two caps are simpler. |
| Charge from the catalog, as it is now | Chosen. It is the same after a restart and at a new leader. |

## Each table that a call can grow

| Table | Owner | Bound |
|---|---|---|
| Open and settled records, and their entries in the catalog | Account | Four times `quota_bytes`, and what confirmed fees pay for |
| Armed rows, fired records, slots' marks | Account | Four times `armed_quota_bytes`, and the same |
| Ancestors that armed rows borrow | Account | One `armed_quota_bytes` |
| Ended records | Account | Four times `quota_bytes`. All owners share the node's quota equally. |
| Watches and their findings | Account | `max_watched` |
| Tombstones | Account and kind | Twice `max_watched`, and one for each KiB of `armed_quota_bytes` |
| Rows that wait for one parent | Account | 4,096 |
| The line of armings and watches | Account | The RPC server's. Owners take turns, an entry at a time. |
| The line of submissions | The coin | The RPC server's. Only calls on the same coins wait for each other. |
| Waiting records in memory, and with the courier | Account, or all strangers | An equal share of 16 MiB, and of 192 MiB for ladders that can climb |
| New records on their first way | The same | 128 MiB, and an equal share of 256 MiB |
| Refused parents | The same | Each has its own memory |
| Records that are told of a rival | Account | 64 for each coin |
| Recent events | Shared, with an index for each account | 131,072, or 64 MiB. Only one that an account has not read yet can be lost to it, and it is told. |
| Strangers' records | All strangers | [Their own quota](../docs/spec.md#quotas-and-damage) |

## The room for waiting records

Only a record in memory is kept at the builders, and only then does a ladder hear of a rival. That room went to the highest fees, which [a doomed record can claim for nothing](bugs/dead-records-take-a-waiting-ladder-from-the-builders.md). Now the owner that has most loses its cheapest.

- **Ranking last whatever the builders refuse** was the first idea. But a rescue that is being cycled is refused too, and needs the courier most. So only strangers' records are ranked so, and only if no pool ever took them.
- **Waiting for the refusal was too late.** In the first try each new pin pushed out an honest record during its round trip, and the test failed. A stranger's new record now counts as doubted until it is answered.
- **Keeping every ladder that can climb** has no bound: a tower may fire a million. They get a room twelve times as large instead.
- **Letting forgeries skip their turn** in the rotation would have the disk read at 256 large records a second. The turns are still shared, so junk lengthens the lap of an owner that is beyond its share.

## The random test

`calls_that_reach_no_pool_change_nothing_for_another_account` plays each history twice, with Mallory's calls and without. Its first seed found that a doubted pin still changed an answer. The pin counted for nothing, but it made the node ask the pool with room, which then met Alice's own ladder. Now a rival that cannot count does not raise that question. 240 seeds then agreed, and CI plays eight.

## What is left

- **CPU is shared**, and [a flood still delays others](bugs/accounts-flood-delays-anothers-rescue.md).
- **A member that has never led knows no allowances.** It holds ended records only to the node's quota, at the cost of the largest owners. As leader it trims at the account's first call, and refuses nothing for what it is about to trim.
- **A record does not say who paid its fee.** An account that copies others' pooled transactions is credited with their fees, at most for four quotas a block. Crediting only what a call adds to the pool would charge every wallet that uses two providers.
- **Remainders and reorganizations are never refused.** A bump that leaves a remainder is therefore taken to free nothing.
- **An account's call reads all its own rivals**, up to its quota. A cap would leave a beaten record wanted.
- **A full disk's reserve has no owners.** Any account's bumps, or its slots' next states, can use it up.
