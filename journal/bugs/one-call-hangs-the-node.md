# one-call-hangs-the-node

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `an_import_with_200000_ancestors_stops_the_node_for_good`, `a_list_of_40000_signed_transactions_is_verified_for_ever`
- **Tests:** `a_list_that_is_too_long_is_refused_before_any_signature`, `an_import_is_no_larger_than_a_node_makes_a_record`, `a_start_cuts_down_a_record_that_an_older_program_imported`

## How it showed

An import with 200,000 ancestors was saved, and the node answered nothing more, even after a restart. A list of 40,000 signed transactions was verified for ever.

## Cause

An import could be of any size, and a look at a record was quadratic in its transactions. A list's signatures were verified before its length was looked at, and each round pushed the last round's answers out of the cache.

## Fix

`saved/limits.rs` says how large a record may be: 64 members, 512 transactions, 8 MiB, and 160,000 inputs over all its rungs. Every way in checks it. A submission, a ladder or a test is measured before it claims a coin or has a signature verified. A start cuts the furthest ancestors off a record that an older program let grow beyond that, and an import does so if only the bytes are too many, so that old backups can be restored. A look finds a record's transactions by a binary search.

## Cost

A ladder of over 7.75 MiB is refused as `package-too-large`. A record at the limit of inputs still takes a noticeable fraction of a second at each look.
