# command-ignores-its-auth

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of the commands' flags
- **Cases:** `command_does_not_ignore_the_password_that_it_is_given`
- **Tests:** none

## Known issue

With `--config` or `--dir`, a command ignores `--auth` and acts as the operator. To act for an account, name the server by `--url`.

## How it showed

`ferro rpc --config gateway.toml --auth alice:secret abandonpackage TXID` exited 0, and Alice's package stayed `pooled`, since the call was made for account 0. With `--url` the same command ended it. A wrong password is ignored too. `--cookie` beside `--config` is refused, as this should be if it is not obeyed.

## Cause

`Target::resolve` in `crates/ferro/src/target.rs` takes the first source of credentials that matches, and does not tell the flag from `FERRO_AUTH`.
