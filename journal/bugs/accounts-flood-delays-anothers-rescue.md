# accounts-flood-delays-anothers-rescue

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Found by:** a flood of one account's dearest calls, after the cure of the quotas
- **Cases:** `an_accounts_flood_delays_no_rescue_at_a_lone_node`, `an_accounts_flood_delays_no_rescue_at_a_group`
- **Tests:** none

## Known issue

On three busy cores, one account's flood of large calls can delay another's call by over a second, and in a group leave it in doubt.

## How it showed

Mallory sends four kinds of call on 16 connections for two minutes: 100,000 removals, ladders of 7 MB, padded armings, and ladders that she abandons. Alice sends a rescue and an arming each second. It was run once, with the debug build, and with the nodes, the builder and the client on three cores that compilers shared.

At a lone node all of Alice's calls succeeded, and the slowest took 1.4 s and 1.5 s, where the aim is 1 s. Memory was level at 287 MB from the 30th second, and the disk held 112 MB. At a gateway with three members, one of her rescues got -20: "not known to be committed, but it is being sent to the builders". That ended the run.

## Cause

Not traced. [What is stored is bounded](../charges.md), but accounts share the RPC server's threads and its budget for requests, the main loop and a group's log. A call is parsed and judged before its quota refuses it. Without the flood, for 30 s on the same cores, her slowest call took 46 ms at a lone node and 23 ms at a group. But the machine's load was about 100, and her client shares a process with Mallory's, so those may explain some of it.

## Left to try

Run both cases on idle cores, with Alice in a process of her own. Then give each account its own share of the request budget, and of the bytes that a leader has proposed.
