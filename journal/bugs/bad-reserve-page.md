# bad-reserve-page

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** a reading of the code
- **Cases:** none
- **Tests:** `a_page_that_takes_no_writes_keeps_out_no_spare`

## How it showed

On a full disk, a ladder's climb goes to a slot of the reserve. If the next free slot's page took no writes, no further ladder got one. That was not run on real processes.

## Cause

Every new key was given that same slot.

## Fix

A new key whose slot cannot be written tries one in another page. A key that already has a slot stays there, and two bad pages in a row still stop new ones.

## Cost

One more write after a failure.
