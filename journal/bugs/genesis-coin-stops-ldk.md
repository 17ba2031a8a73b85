# genesis-coin-stops-ldk

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the independent test of connectors
- **Cases:** `a_payment_from_a_genesis_coin_leaves_a_wallet_able_to_sync`
- **Tests:** `a_payment_from_a_genesis_coin_leaves_a_wallet_able_to_sync`, `a_network_with_an_electrum_server_has_few_genesis_coins_unless_it_began_without`, `a_wallet_finds_the_genesis_coin_that_paid_it`, `a_wallet_finds_the_last_genesis_coin_too`, `a_payment_from_a_genesis_coin_is_received`, `all_wallets_share_one_copy_of_the_genesis_coins`

## How it showed

- **Steps:** Pay a funded ldk-node 600 sat from a genesis coin. Then pay it 5,000,000 sat in the usual way.
- **Expected:** It sees both.
- **Got:** `sync_wallets` fails with `WalletOperationFailed`, and the balance stays as it was. Its Lightning side still follows the tip.

## Cause

`transaction.get` of the genesis txid is -5 (`crates/electrum/src/methods/transactions.rs:15`), and BDK fetches each input's parent. Lines are those of 5c6418f6.

## Fix

For the genesis txid, the server gives [a stand-in](../../crates/electrum/src/methods/genesis.rs) that has the first 128,000 coins as its outputs. BDK reads only the output that was spent, and does not check the txid.

A network file's `genesis_coins` takes away the others, for pools and blocks alike, at [the one place](../../crates/chain/src/state/coins.rs) where the chain reads its store. The sample file has it, and so has a new network of `ferro net up --electrum`. It is part of the network's id only if it is there, so stored chains keep their ids and all their coins. The case used to ask that the last of 2³² coins be found. It now asks that the network's last coin be found, and that neither a pool nor a block takes a later one.

For a network that has all the coins, no cure was found that keeps the promises:

- BDK takes the output by its position, so the last coin needs a transaction of 2³² outputs. That is 38 GB even if they are empty. BDK also keeps the first answer, so the stand-in cannot grow when it is needed.
- Leaving such a payment out of its payee's history would keep the wallet going, but a history must be whole or an error. An error stops the wallet too.
- Leaving it out only for a connection that has fetched the stand-in would not last. BDK keeps both answers, so on its next connection it looks like any other wallet.
- Refusing such payments in pools would not bind a builder, and a rule for all blocks would make stored chains invalid.

No transaction has that txid, so a wallet that checks it is stopped by any genesis coin, as before. A new network could be rid of this if real transactions made its first coins.

## Cost

A network with few coins has no room for `ferro attack` or a long `ferro load`.

The server keeps the stand-in's 8 MB of hex once it has been asked for, and a wallet fetches that once for each of its starts. At first each reply had its own copies, and 80 connections that did not read took the server to 1.5 GB. They now share one.

The tests of ldk-node made their full block from 180,000 genesis coins, and five of them failed on such a network. That block now splits a hundred coins first, and has as many transactions as before.
