# long-ids-exhaust-memory

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** the independent test of strangers and crowds
- **Cases:** `unread_replies_with_long_ids_take_bounded_memory`, `unread_errors_about_long_names_take_bounded_memory`, `long_ids_take_bounded_memory_at_a_gateway`, `long_ids_take_bounded_memory_at_an_electrum_server`
- **Tests:** `long_ids_take_room_before_their_calls_run_and_until_they_are_sent`, `no_error_repeats_much_of_its_request`, `unread_answers_of_under_a_megabyte_have_a_bound_together`

## How it showed

A stranger sends calls with an `id` of 30 MB on one connection after another, and reads no reply. Under a cap of 4 GiB the node aborted after 57. An unknown parameter with so long a name did the same.

## Cause

Ids and errors were written outside the budget of replies, as if no client chose their length. A finished reply was not counted again, so neither was a lone answer of under 1 MiB.

## Fix

Every byte of a reply counts until it is sent.

- Ids of over 64 bytes take their room before any call is run. If there is none, each call is answered "Not run", and those ids are null.
- An error's message is cut at 4 KiB.
- A stranger's or a reader's answer of 128 KiB or more needs room, unless it reports a submission.

A gateway shares all that code. The Electrum server takes lines of at most 1 MiB, and already charged them to their client.

A fixed limit on ids would have been simpler, but would refuse requests that do no harm. A verdict on a package is still always written. By arithmetic it can reach 0.3 MB, and 0.7 MB if it pays for replacing 6,400 transactions.

## Cost

While replies are short of room, strangers and readers are refused answers from 128 KiB, where it was 1 MiB.
