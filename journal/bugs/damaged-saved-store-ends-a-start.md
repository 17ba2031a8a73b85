# damaged-saved-store-ends-a-start

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a check of clients' records against the promises
- **Cases:** none
- **Tests:** `a_damaged_record_does_not_end_a_start`, `a_damaged_store_on_a_full_disk_is_offered_as_it_lies`, `a_file_that_cannot_be_opened_does_not_end_a_start_and_is_taken_back_later`, `a_store_of_e160449_whose_table_will_not_open_is_salvaged`

## How it showed

A node whose saved packages are damaged exits at its start, although no fault should make a node exit. It offers none of its packages until you run it once with `--salvage`. Use a gateway with two copies, and watch `FerroDown`.

## Cause

The start cannot tell what the damaged bytes held. They may be a package that was acknowledged, or the ending of one that is intact.

## Why no fix seemed possible

Two promises meet here: that no fault makes a node exit, and that a node refuses damaged saved packages. [Starting again](damaged-chain-ends-the-process.md) cures nothing, since the bytes stay as they are and, unlike the chain, no peer has them.

A node that went on unasked would deny a package that it had acknowledged, or offer one that its wallet had ended and climb its ladder. Those are wrong answers, and an exit only costs time. A node that stayed up and did nothing would keep the promise in name only. It would look after no more packages, and would hide the refusal from `systemctl` and from whoever started it.

## Fix

The start salvages by itself, and the node [marks itself incomplete](../incomplete-store.md). It then denies no package, and climbs no old ladder before its deadline.
