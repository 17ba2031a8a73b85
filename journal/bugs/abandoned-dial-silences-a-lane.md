# abandoned-dial-silences-a-lane

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model review of delivery
- **Cases:** none
- **Tests:** `a_builder_answers_on_the_old_link_once_its_replacement_is_given_up`

## How it showed

A courier dialled a replacement for a slow link, and gave it up when the old link recovered. Its next rescue got no receipt.

## Cause

The builder remembered only each sender's newest link, and forgot the sender when that closed.

## Fix

It remembers all of them, and answers on the newest that is still open.

## Cost

None.
