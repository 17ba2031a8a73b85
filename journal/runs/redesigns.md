# Trying to break the redesigns

A model check that wrote none of them tried each redesign on real processes, from 1f90795f to 10dcdc5d. Each trial had a network namespace of its own, with
cuts made by `nft`. The programs were of the dev profile, their disks were in memory, and up to fourteen trials shared three cores of a busy machine.
So this says nothing of speed, real syncs or power cuts. The scripts were not kept. Minutes are those of the longer trials, added up.

## What broke

| Part | Trial | Result |
|---|---|---|
| Group | A member is cut off, and an empty node with its key replaces it. The old one returns, and each of the two can reach only one other member. | **Lost records.** Two leaders acknowledged, in three runs of three. After the heal, 88 to 178 of 178 payments were unknown at one of the other members. [Fixed](../bugs/replaced-member-returns-and-undoes-commits.md), and six runs then lost nothing. Two copies that run at once remain [a limit](../../docs/limits.md). |
| Heartbeats | A relay is paused, cut off 4 s later, and woken after 70 s. | **Wrong answer.** Heartbeats that had waited in its sockets counted as new: `/health` was 200 for 4 s, and reads were answered for a minute. Fixed by 906959d5, and the trial then held. |
| Group | One member is dead, and another restarts. | **Wrong answer.** That member's own `/health` was 200. Fixed by a47dbc42. |
| Group | A member loses its `saved`. | It stayed marked as incomplete after its refill. Fixed by 55bf75bc. |
| Group | A ladder gets -20, and its bump succeeds a second later. | Once, at 8f37a1e9, a sure status still had the ladder. It was not traced, and did not recur after 42ec7cd5, which mends such a case. |
| Gateway | A batch of 38 transactions, 30 MB in all, with no fault. | All got -20 in two runs of three. 131a166e passes a batch on in pieces. |
| Electrum | A cut-off node, a deleted `version` file in the index, and a line of 20 MB. | `transaction.get` said -5 while histories were refused as stale, every start failed, and the client got a reset in place of its error. All three are fixed, and the trials then held. |
| Wire | A node is upgraded before the others. | Its log blamed ids and addresses. Since d468c979 it names the release too. |

## What held

| Part | Minutes | Trials |
|---|--:|---|
| Cure A | 30 | 2,085 random histories on a lone node and through a group: rival commitments, siblings, children of two channels, ladders, repeats, abandonments, kills and reorganizations. No acknowledged transaction that nothing had beaten lost its status, or stayed unconfirmed while it was valid and paid its way. |
| Cure B | 50 | 126 kills, pauses, cuts and emptied disks of other nodes gave no false alarm. Behind a cut, `/health` was 503 at 14 s and 22 reads were -28 at 60 s, while a rescue was saved and left at the heal. Also a row of 11 relays with no courier, old and emptied builders, and 160 blocks on a minority's side. |
| Cure F | 28 | 51 ladders. Blocks that were made before a rung was shown cost none, also through a cut, a restart or a reorganization. Each later height cost one, also while the node was down or paused, while a group's leader failed, and with clocks 400 days wrong. |
| Cure C | 10 | 720 statuses of chains whose links were confirmed, undone and double-spent, at a full and a pruning relay. None was wrong, and 8 were `unknown`. |
| Cure D | 8 | Over 200 starts after a file was flipped, cut, deleted or swapped for an older copy, some of them killed. Nothing was lost without the mark, and a restore brought back all that was lost. |
| Group | 45 | 842 faults of 19 kinds among three or five members, one-way cuts and old disks among them, under 92,000 acknowledged bumps. All 145,000 sure statuses were right, and the members ended alike. Also refills of 60,000 records that kills cut short, one to three full disks, two emptied disks, foreign disks, a sole survivor's deadlines, the event stream through 38 faults, roles, and an upgrade from 070efa2 with six kills. |
| Electrum | 43 | Histories, statuses, balances and unspent outputs matched the node's after 532 reorganizations, 172 kills, 147 old indexes and 214 faults behind a gateway. 75 damaged index files never gave a short history. Also 60 odd calls and lines, clients that never read, a pruning node, and strangers against a ladder. |
| Wire | 12 | Flipped, cut and doubled bytes on 1,024 links lost no rescue and got nobody banned. Replayed handshakes did not delay the courier. |

Two wrong guesses were the check's own. A parent that pays no fee stays in a builder's pool after its child has gone, and was taken for one that nobody offers.
And a lone builder that restarts waits for its named peers, as it should.

## Smaller things, not changed

- With every byte from its builder 27 s late, a relay called a tip fresh that was 40 s old. A word on its own link counts from its arrival.
- After `invalidateblock`, a relay under every builder's tip has `/health` 200.
- If one of three nodes of 070efa2 has missed calls, the upgrade brings back packages that those had ended. The changelog's step is to wait for `/health` first.
- A damaged `store` file gives the node a new id, so its own backup needs `--merge`.

## Files that users write

Settings of a node, network, gateway and Electrum server, keys, cookies, hosts, hex, packages and backups were each saved again in 10 to 32 ways: with byte-order marks,
in UTF-16, with other line ends and with common slips. None was misread. Each refusal named its cause, but for a package's JSON, which now does, and hosts with lone carriage returns.
