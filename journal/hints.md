# A hint never decides an answer

## The problem

The index keeps 32 bits of each txid and coin. With five million entries, about one lookup in a thousand also gives a record that has nothing to do with it. No test was large enough to meet that, and some of about 45 callers believed what they were given. At full size that [voided 9 to 13 of 60,000 parked closes](bugs/unrelated-record-voids-a-parked-close.md).

## Decided

**A match may wake a record. Whatever refuses or ends must read it first.** And the tests make the rare thing common: `cramped.rs` gives them tags of four bits, and keeps two superseded records where a node keeps [64](wishes.md#what-a-cap-has-forgotten). CI plays three random tests that way: of repeats, of late calls and of restores. `FERRO_TAG_BITS` and `FERRO_BUMPS_KEPT` do it for all of the crate's tests.

| Tags | Tests that failed before, of 403 | After, of 457 |
|---|--:|--:|
| 8 bits | 6 | Not run |
| 4 bits | 38 | 6 |

Two of the six count reads. Two are about which waiting transactions an index is shown, one has a `displaced` event too many, and one gets two refusals for fee that differ in a detail. Those four were not traced.

## A false match can also hide a record

A record that is filed under a transaction's coin, and under its txid too, was taken to have that transaction and so to be no rival. If the second match was false, a bump left its record wanted. That takes a match within one record, about one in a billion.

| Option | Outcome |
|---|---|
| Read every record that seems to have the transaction | Any number of records may share a parent, so a restore would read each for each. |
| Read them if there are at most 64 | It failed the test that a call reads no record which only shares its confirmed parent. |
| **The same, but not one that is pooled or confirmed while that transaction is too** | Those cannot be each other's rivals, but for a ladder's unshown rungs. |

So beside more than 64 records of one coin, that one in a billion remains. It leaves both records saved.
