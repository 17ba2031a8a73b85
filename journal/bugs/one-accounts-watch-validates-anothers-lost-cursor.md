# one-accounts-watch-validates-anothers-lost-cursor

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on accounts
- **Cases:** `a_new_node_refuses_an_accounts_old_cursor_whatever_others_watch`, `old_cursor_gets_no_listing_until_its_own_account_watches_again`, `emptied_node_refuses_every_accounts_old_cursor`
- **Tests:** `a_new_node_refuses_an_accounts_old_cursor_whatever_others_watch`, `emptied_node_refuses_every_accounts_old_cursor`

## How it showed

After the provider's disk is replaced and no backup restored, `listspends` with an old cursor is -28 only until *any* account watches something. Bob watches his channel again. Alice's funding is then spent in a block, and her old cursor gets an empty list, a new cursor, and `may_be_stale: false`. She never learns that her watches are gone, and misses the cheat. It breaks "`listspends` misses none, or else it answers -28", and "a new or wiped node gives that until you watch your outpoints there" (lightning.md).

## Cause

`saved/src/watch/listing.rs` asked whether the table had ever had a row, and not whether this account had a watch. An arming of its own vouched too.

## Fix

Another table's cursor is -28 until its viewer watches an outpoint in this one.

## Cost

A wallet that watches nothing must drop its cursor after a move to another store.
