# template-needs-a-new-thread

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the independent test of overload
- **Cases:** none
- **Tests:** `a_template_is_written_although_no_thread_can_be_had`

## How it showed

We lowered a running builder's limit on tasks with `prlimit --nproc=1`, and called `getblocktemplate`. It aborted with "failed to spawn thread".

## Cause

Each template is hashed on a thread of its own, and the call that started it panics if the system refuses.

## Fix

Without that thread, the caller's does the hashing too.

## Cost

None while threads can be had.
