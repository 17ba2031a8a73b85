# plugin-password-is-shown-to-readers

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `lightningd_is_told_to_conceal_the_wallets_password`
- **Tests:** none

## Known issue

Core Lightning shows `ferro-auth` to anyone with a read-only rune. Use `ferro-cookie`.

## How it showed

With the configuration of docs/lightning.md, `listconfigs` shows `ferro-auth` in full. A rune made with `createrune restrictions=readonly` allows that call: another Lightning node read the password with one, over `commando`. Whoever can also reach ferro then has the wallet's role, and `abandonarmed` ends every penalty, while `ferro-status` goes on counting them. The stock backend's password is shown as `...`. It breaks the promise on penalties: a penalty is armed until lightningd forgets its channel.

## Cause

cln/src/options.rs declares a `string`. Core Lightning hides only options of type `string-conceal`, which cln-plugin 0.7 cannot declare. Proven with the real one. Rewrite that field of the manifest, or drop the option and keep only `ferro-cookie`, which the sample should then use.

## Left to try

No cure has been built. The idea under Cause is untried.
