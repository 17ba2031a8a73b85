# long-polls-stop-rescues

- **State:** fixed
- **Rank:** 1
- **Kind:** crash or hang, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `long_polls_do_not_stop_a_rescue`
- **Tests:** `a_long_poll_gives_up_its_room_and_work_does_not`

## How it showed

With 1,100 clients in `waitfornewblock`, `submitpackage` got -28 after ten seconds, with all nodes up.

## Cause

Each long poll was sent to every node, and held a place in the lane that rescues used too.

## Fix

Long polls wait for the gateway's own tip, and reach no node. Rescues, payments, reads and the gateway's own copying each have a lane.
At first a client's imports and abandonments went with the rescues. They now go with the payments.

## Cost

A gateway may open 2,816 connections to a node, where it was 2,048. At most 512 reads are under way at each.
