# Long histories

## The problem

The Electrum protocol can only give a script's whole history, and anyone can pay to any script. The server refused a history of over 100,000 transactions, to bound its memory. [That let a stranger stop LDK](bugs/long-history-stops-ldk.md).

## The options

None was timed.

| Option | Why not |
|---|---|
| A higher cap | It only raises the attack's price, and one reply could take all the clients' memory. |
| Leave out the strangers' payments | The server cannot tell them from the wallet's own. |
| **Read and write it in pages** | This was chosen. |

## The design

A reader takes the chain and the script's pooled transactions at one moment. A block's rows never change, so the rest can be read later and still be of that moment. Each page has 32,768 transactions, and takes its own turn among the long reads. A subscriber's digest is made from the same pages.

The connection's writer reads the next page only when the socket has taken the last. So a client that does not read holds one page and the pooled part. If the disk fails halfway, the connection closes with its line unfinished, and no client can take that for a whole history.

Other long results are no longer copied into their lines either, and all connections share one copy of [the genesis coins](bugs/genesis-coin-stops-ldk.md).

## What is left

A balance needs every transaction from the node, so it still has limits. Lightning nodes do not ask for one. A broadcast is carried out at once, but its reply waits for a long history that is already leaving on the same connection.
