# salvage-locks-the-node-out

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_salvage_refuses_the_store_of_another_user`, `a_salvage_makes_no_store_where_there_was_none`

## How it showed

`--salvage` under `sudo` succeeded, and every start of the service then ended with "Permission denied". On a wrong path, it made an empty store and called that undamaged.

## Cause

The new files belonged to whoever ran the command. And it opened the store as a start does, which makes one if there is none.

## Fix

It refuses in both cases before it writes anything, and says what to do. The guide runs it as the node's user.

## Cost

None.
