# event-stream-loses-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `event_stream_follows_a_ladder_up_its_rungs`
- **Tests:** `a_stream_follows_a_ladder_by_a_rung_that_it_has_left`

## How it showed

A wallet followed a ladder by its first rung. After one climb it heard nothing more, and so missed the rival that held a preimage.

## Cause

An event named only the rung that was shown, and the filter looked only at that.

## Fix

A ladder's events list all its rungs in `children`, and the filter at a node and at a gateway goes by those too. So a stream knows a package
by the same txids as `getpackagestatus` does.

## Cost

Each event of a ladder is 67 bytes longer for each rung, and the log holds fewer of them: about 30,000 if all have 64 rungs, and 10,000 at a
gateway.
