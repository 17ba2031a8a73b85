# guides-settings-do-not-start-under-the-service

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on the operator's tools
- **Cases:** `guides_settings_start_under_the_service`
- **Tests:** none

## Known issue

The guide's `node.toml` does not start under the sample service. Add `datadir` and `key_file` from `deploy/node.toml`.

## How it showed

The guide says to put each machine's files in `/etc/ferro` and use `systemctl`. Its `node.toml` names no `datadir` or `key_file`, and the service's `ProtectSystem=strict` makes that folder read-only. `--check` passes, and the node exits with "cannot use /etc/ferro/data". The case stands in for systemd with a read-only mount.

## Cause

docs/guide.md. Tell readers to add the two lines of deploy/node.toml, and to move the key. With only `datadir` added, the key's folder stays unwritable, against the changelog's step 4. The cause is proven by the message. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
