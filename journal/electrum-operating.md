# Running an Electrum server

## The problem

[The server](electrum.md) was tried as a Lightning service provider would use it.

- **The provider's own node was a stranger.** With a quota of 1 MB, one client filled it with 4,651 payments at 1 sat/vB. Another's payment at 500 sat/vB then got `storage-failed`, while `ferro status` said `ok`. Such a payment [is now sent all the same](bugs/strangers-shut-out-an-electrum-broadcast.md), but it may still go unsaved.
- **Nobody could watch it.** It had no `/health` or `/metrics`, and `ferro status` took its file for a node's.
- **A balancer hid every address.** HAProxy's `send-proxy` got a parse error, and the server shares out its work by address.

## The private listener

The protocol has no password, and stock wallets could send none. So a port of its own says who a client is. Off loopback it needs a client's certificate, and no setting waives that.
Its clients have their own table of connections, memory and lanes, and their own password at the node. Until its handshake is done, a caller counts among the strangers, so a flood of handshakes pushes out no private client.

A wallet's password alone would have been a step back. The node sends a stranger's lone transaction by courier, but a wallet's as a quiet payment.

| For a private client's lone transaction | Verdict |
|---|---|
| `sendrawtransaction` | A justice would go by gossip, with no receipts. |
| `submitpackage` | The node would not remember a refused parent, so a child on another connection would fail. |
| The first, and then the second | It costs every justice two syncs. |
| **The second, and the first only after a refusal for fee or inputs** | One call for a justice, and two for a parent or its child |

## Health

Twice a second the server asks the node for its `/health`, and for `getmempoolinfo` in each listener's role. That tries the password too, and gives the new field `strangersfit`. Probes read only the last answer, so they cannot load the node.

Going by the server's own last broadcast would have needed no new field. But a server that has had none would then call itself healthy beside a full quota.

Strangers can make the public `/health` fail at every server, by filling their quota at the going price. That is the truth, but a balancer must not then turn everyone away, since those broadcasts still reach the builders. So the sample for HAProxy has an unchecked last resort, and the private listener has a verdict of its own.

The port is the RPC server of nodes and gateways, with its limits, TLS and cookie. By default it takes any free port on loopback, and writes that beside the index. A fixed default would have stopped the second server on a machine after an upgrade. With no default, `ferro status` could not have checked an existing file.

## The PROXY protocol

`proxy-header` reads both versions from a stream, and brings no new dependency. `ppp` only parses, and needs an older `thiserror`. A listed address must send a header, and any other must not, because guessing would let a client name itself.

## Checks

CI drives Debian's Electrum 4.3.4. Earlier trials had run it and 4.9.0 by hand: the builder had their justices 0.4 s and 3.4 s after the cheat, and 4.9.0 passed all 15 of its own Lightning stories.

| Test | What it requires |
|---|---|
| Open, pay and force-close | A receipt for the commitment, and the sweep 144 blocks later |
| A cheat, at the private listener, with the strangers' quota full | The justice is a wallet's record, and is in the next block. |
| A cheat, behind HAProxy, with the victim's server frozen by SIGSTOP | The justice is in the next block. Blocks come on request, so this judges no speed. |

These tests first waited for each payment to add exactly two states. Two runs of eighteen then hung, because Electrum had changed the fee as the channel opened, which added a third. They now wait for both balances to move, and for both sides to be at one state.

## What is left

- `/health` also fails for troubles of the node that would not stop this listener's broadcast, such as a full quota of armed records.
- All private clients share one password, and so one quota.
- A stock wallet cannot show a certificate, so from another machine it needs a tunnel that can.
- The systemd unit's check is tested, but no running systemd was tried.
