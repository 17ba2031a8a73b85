# What ships, and what only tests it

A third of the lines were attackers, benchmarks and judges, in the same folder and the same program as the node. One crate, `lab`, had 16,000
lines and ten jobs. Fifteen settings switched off a defence, and they stood in the operator's file among the ordinary ones.

## The lab

It is now [`lab/`](../lab), behind a default feature. The old crate became eight. One circle had to be cut: attackers used the scenarios'
scripted wallets, and scenarios used loads, which use attackers. The wallets are now `actors`.

The launcher went the other way, into `crates/`. An operator plans and starts a network with `ferro net`, and it has no attacker in it.
The hostile benchmark stayed inside `load`. As a crate of its own it would have needed most of that crate's insides to be public.

## Settings that switch off a defence

| Option | Why not |
|---|---|
| Compile the switches out with `cfg` | The operator's node would then be different code from the one that is tested. |
| Move them to a new `[lab]` section | `ferro bench --program` gives one of them to older builds, which would refuse the new name. Files that spell out the defaults would stop working too. |
| **Keep the names, and check them in one place** | Chosen. A build without the lab refuses to start with one off, and the other logs what an attacker can now do. |

## Host names and bans

The node is a state machine that knows only socket addresses, and a `Contact` is copied everywhere and travels on the wire. Putting names in it
would have touched all of that. Looking names up once at the start is simpler, but then every node must restart when a builder moves, and one that
starts while its name server is down has no builders. So the daemon keeps each name's addresses fresh on a thread, and swaps the present one into
each dial. The node sees an address with port 0 until a link is up, and never passes that on.

Bans by address sit in the same place, so a banned caller is dropped before its handshake costs anything. An added node uses the mechanism that already
kept builders linked to each other.

## Circles between files

Nineteen groups of files imported each other. Nearly all were cured by giving a shared type a file of its own.
[`tools/check-cycles`](../tools/check-cycles) keeps them out. It allows two things. A module and its submodules may use each other. And `Pool` and `Node`
have their methods spread over files by subject, beside the fields that each needs, so those files and the type's own still import each other.

## CI

`cargo install cargo-deny` would take longer than the tests on two cores, so CI takes the program from a wheel on PyPI, at a fixed version. It cannot
reach the advisory database, so it checks only licences, bans and sources. `tools/quick-test` took 30 s on two busy cores (`taskset -c 30,31 tools/quick-test`).
What it leaves out is mostly two test programs: the pool's model, with 340 s of CPU, and the simulator's, with over 640 s.
