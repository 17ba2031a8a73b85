# plugin-password-is-shown-to-readers

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `lightningd_is_told_to_conceal_the_wallets_password`
- **Tests:** `lightningd_conceals_the_password_and_no_other_option`

## How it showed

With the configuration of docs/lightning.md, `listconfigs` shows `ferro-auth` in full. A rune made with `createrune restrictions=readonly` allows that call: another Lightning node read the password with one, over `commando`. Whoever can also reach ferro then has the wallet's role, and `abandonarmed` ends every penalty, while `ferro-status` goes on counting them. The stock backend's password is shown as `...`. It breaks the promise on penalties: a penalty is armed until lightningd forgets its channel.

## Cause

Core Lightning hides only options of type `string-conceal`, which cln-plugin 0.7 cannot declare. That was proven with the real one.

## Fix

The library's output passes through `cln/src/manifest.rs`, which gives `ferro-auth` that type in the manifest. Dropping the option would have broken every working configuration. The guide's sample now uses `ferro-cookie`.

## Cost

Each reply is copied once more. A password that a read-only rune could see should be changed, as the changelog says. The concealed type was checked with the stand-in only.
