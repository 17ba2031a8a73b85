# long-polls-use-up-the-open-files

- **State:** fixed
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** the independent test of strangers and crowds
- **Cases:** `long_polls_make_way_for_a_rescue_under_a_low_limit_on_files`
- **Tests:** `a_backlog_of_long_polls_passes_as_quickly_if_there_are_few_connections`, `a_client_makes_way_if_files_run_out_before_places_do`

## How it showed

At a relay with a hard limit of 4,096 open files, 4,200 strangers called `waitfornewblock`. A wallet's `submitpackage` had no answer in 20 s, and nothing was logged.

## Cause

The limit on connections ignored the limit on files, so nobody was asked to make way. The disk and the peers then had no files either.

## Fix

Clients get at most half of the spare files, and a start warns if that is under 4,096. If `accept` fails all the same, a client makes way as it would for a newcomer.

With only that, the rescue took 15 s: the same backlog had fewer places to pass through, at 5 s a turn. So a long poll's turn shrinks with the number of places. Other clients keep their 5 s.

## Cost

With fewer than 9,092 files, a node or a gateway takes fewer than 4,096 connections: 1,598 with 4,096 files.
