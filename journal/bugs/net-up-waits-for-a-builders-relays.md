# net-up-waits-for-a-builders-relays

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_network_of_many_builders_and_few_relays_comes_up`

## How it showed

`ferro net up --nodes 24 --builders 21` gave up after 50 s, 5 times in 5, although every node was ready. So did other networks of 13 to 21 builders and few relays.

## Cause

The launcher waited for each builder to fill its outbound slots. The builders start first, and by the time the relays are up, they ask for contacts only rarely.

## Fix

Where there are several builders, it waits only for their links to each other. Each relay must still have all its links.

## Cost

A builder may still be opening links to relays when `nodes.json` appears.
