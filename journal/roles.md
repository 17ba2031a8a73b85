# Roles

## The problem

A wallet's password was refused eleven methods, and allowed every other. Methods that came later were open to it by default:
`listpackages` gave it every ladder's unshown rungs, which anyone can broadcast at the owner's cost, and `importpackage` and the gateway's
methods let it write records with any stamp. A public server that broadcasts for strangers had no password that was weak enough.

## Options

| Option | For | Against |
|---|---|---|
| A longer deny list | No upgrade step | The next method is open again. |
| One list of names for each role | No row changes | A name can go stale, and the reference cannot be sure to match. |
| **A required field in each method's row** | A method without one does not compile, and `help` shows it. | 52 rows gain a line. |
| Roles in one order, each including the last | One comparison | A stranger broadcasts but reads no status, and a read-only client does the opposite. |
| A role of the gateway's own | A gateway's file could not stop a node. | It would still read and write every record, which is most of what there is to protect. |

So a row names one of five kinds of access, and each kind lists its roles. A gateway holds the operator's password, and
says in `Ferro-Role` for whom it calls. The header can only lower a role, and a test checks that for every pair.

## What it costs

A gateway or a backup that used `rpc.wallet_auth`, as the documents advised, needs `rpc.auth`. The check is a search of at most four roles
for each call, and was not measured. `/events` still names a ladder's rungs by txid, which gives nobody a transaction to send.
