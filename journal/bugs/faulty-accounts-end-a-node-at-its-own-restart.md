# faulty-accounts-end-a-node-at-its-own-restart

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model's test of d8508d99, on the operator's tools
- **Cases:** `node_survives_its_own_restart_beside_a_faulty_accounts_file`
- **Tests:** none

## Known issue

A node whose accounts' file has become faulty exits at its next restart, even one of its own. Mend the file at once.

## How it showed

The accounts' file has a typo, and the last good one stays in use, with `/health` 200 and no alert. The node finds damaged coins, and restarts itself, for which the manual says "wait". It exits 1 on the typo, and a ladder misses its top rung. By reading, a crash, a reboot or a snapshot does the same, and the service can then never start it. It breaks the promises on the accounts' file and damaged coins and promise 4. Unlike for certificates, no page says to mend the file before a restart.

## Cause

daemon/src/config/mod.rs fails the start. Keep the last good list in the data directory, or start without accounts and warn, since saved records need no list. Add a metric and an alert for a refused file. The cause is proven by the exit's message.

## Left to try

No cure has been built. The idea under Cause is untried.
