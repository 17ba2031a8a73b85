# shared-ancestor-takes-a-used-key

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** a reading of the code
- **Cases:** none
- **Tests:** `a_shared_ancestor_gets_no_key_that_an_unread_file_may_have`

## How it showed

After a start that did not see a shared ancestor, the next one got the same key. It would then hide the first when an unread file came back. That was not run on real processes.

## Cause

Keys were counted from the highest that a start had found.

## Fix

They begin above the store's position, as records' serials do.

## Cost

None that is known.
