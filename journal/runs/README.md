# Runs

Each page records measurements with their commands and commits, as they were written down at the time.
For today's figures, read [performance](../../docs/performance.md) and [testing](../../docs/testing.md#results).
Where any page of the journal names a file as `070efa2:results/NAME`, give that to `git show`.

| | |
|---|---|
| [Speed beside d8508d99](speed-beside-d8508d99.md) | A builder's cost and the hostile benchmark on five seeds, with one failed run |
| [Beside f7429a71](beside-f7429a71.md) | The hostile and calm benchmarks and a relay's cost, with one failed run |
| [The final comparison](final-comparison.md) | 639adf65 beside 070efa2, and 12,000 simulated nodes |
| [Earlier figures](earlier-figures.md) | What the manual gave before the final comparison |
| [Closing 070efa2](final.md) | Every closing run of that release |
| [Hostile](hostile.md) | The main benchmark, before and after the first defences |
| [First attacks](first-attacks.md) | What ten hostile peers did to e160449 |
| [Calm](calm.md) | The calm benchmark, step by step |
| [The pool](pool.md) | The pool alone, and Kaspa's |
| [Throughput](throughput.md) | The most that one node passes on, overload, and gossipsub |
| [Storms](storms.md) | Simulated and real attacks, one at a time |
| [Many machines](scale.md) | Up to 12,000 real nodes, and the exit of 900,000 channels |
| [Faults](faults.md) | Kills, power cuts and partitions, and an hour at peak |
| [Promises](promises.md) | The check from outside, repeated on the fixes |
| [Cures](cures.md) | That check and linearizability, on the cures and the group |
| [One log](one-log.md) | The same without the old gateway, and on watching, arming and carriers |
| [One loop](one-loop.md) | The promise check on the new delivery and gossip, snapshots and TLS |
| [Closing](closing.md) | The closing checks: faults, power cuts and simulated seeds on the release |
| [Accounts, slots and herds](accounts-slots-and-herds.md) | The promise check's first runs with those, and every failure |
| [Closing 69aafbdd](closing-69aafbdd.md) | Faults, power cuts, fuzzing and every black-box case, with each failure traced |
| [Black-box checks](black-box.md) | What they ran to break the system, and then its fixes |
| [Delivery](delivery.md) | 800 random histories, simulated faults at the full rate, and gossip under congestion |
| [Starts](starts.md) | Cold starts with lost packets, 40 builders, 3,000 nodes and ldk-node |
| [The fixes](cost-of-the-fixes.md) | What they cost under attack |
| [Checking](checking.md) | What 12,000 nodes, or one with 900,000 packages, cost a builder by asking |
| [Mixed versions](mixed.md) | Three revisions of the wire in one network |
| [Power](power.md) | 109 power cuts and 20 destroyed machines |
| [The disk](disk.md) | Simulated power cuts, upgrades of real directories, and a backup of 900,000 channels |
| [The gateway](gateway.md) | Wrong clocks, five nodes, large records, reorganizations and old backups, all at once |
| [Hearsay](hearsay.md) | Packages that their bumps had not seen, before and after |
| [Ladders](ladders.md) | Ten million steps of the model, and what they found |
| [Random histories](histories.md) | The five rules for ladders on real processes, under load and faults |
| [Fuzzing](fuzzing.md) | What it found, and the dearest message of each kind |
| [The redesigns](redesigns.md) | Attempts to break the group, heartbeats, remainders, salvage, the Electrum server and the wire |
| [Breaking them again](breaking.md) | Half an hour against each redesign, and the closing fuzzing and attacks |
| [A watchtower](watchtower.md) | One node with 900,000 saved packages |
| [The ladders' new rules](ladder-rules.md) | Directed cases against goals, side members, the fee cap and the strangers' quota |
| [The feed and retries](feed-and-retries.md) | Directed cases and new seeds against the feed, retries, herds and early offers |
| [Changed checks of repeats and groups](changed-checks-wishes-and-groups.md) | Whether each is as strict as before |
| [Changed checks of merges, damage and firings](changed-checks-stores.md) | Whether each is as strict as before |
| [Changed checks of accounts and delivery](changed-checks-accounts.md) | Whether each is as strict as before |
| [Changed checks of slots and the witness](changed-checks-slots.md) | Whether each is as strict as before |
| [Changed checks of short builders](changed-checks-builders.md) | Whether each is as strict as before |
| [Changed checks of the director, the merge and summaries](changed-checks-speed.md) | Whether each is as strict as before |
| [The cures after d8508d99](after-d8508d99.md) | What the tests before and after them found, and what was not run |
