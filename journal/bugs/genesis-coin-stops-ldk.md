# genesis-coin-stops-ldk

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Found by:** the independent test of connectors
- **Cases:** `a_payment_from_a_genesis_coin_leaves_a_wallet_able_to_sync`
- **Tests:** none

## Known issue

A payment from a genesis coin stops an ldk-node wallet from syncing through `ferro electrum`, for good.

## How it showed

- **Steps:** Pay a funded ldk-node 600 sat from a genesis coin. Then pay it 5,000,000 sat in the usual way.
- **Expected:** It sees both.
- **Got:** `sync_wallets` fails with `WalletOperationFailed`, and the balance stays as it was. Its Lightning side still follows the tip.

## Cause

`transaction.get` of the genesis txid is -5 (`crates/electrum/src/methods/transactions.rs:15`), and BDK fetches each input's parent. Lines are those of 5c6418f6.
