# doubtful-write-is-misreported

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer, crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `call_is_answered_while_its_record_cannot_be_deleted`
- **Tests:** `a_package_that_is_still_on_the_disk_is_not_said_to_be_refused`, `a_write_that_fails_although_it_reached_the_disk_is_in_doubt`

## How it showed

A call that the pool refused after its write got no reply while its record could not be deleted, and neither did the rest of its batch. And a write that failed could be called a refusal, and yet be found after a power cut.

## Cause

The call waited for a deletion that was tried again for ever. The log took a write that reported an error to be incomplete, although it may have lacked only its padding, or nothing. An undo that cannot be synced after a failed *sync* was already reported as in doubt, whatever the documents said.

## Fix

The call gets error -20 at the first failure, and the deletion goes on in the background. The queue of stuck calls is gone. After a failed write the log reads the entry back, and if it cannot be taken back it is in doubt unless it is seen to be incomplete.

The checker of fault runs took any error -20 for a malformed reply, and failed one run in 60 on this true one. It used to pass the silence that came
instead. It now takes -20 only from a node whose disk is failing.

## Cost

None.
