# The dearest calls of strangers and readers

Under a cap of 4 GiB a node should stay up, and acknowledge a rescue within a second, whatever a crowd asks. The independent test of strangers and crowds found that it did not. The node died in one row, and eight more held a rescue for over a second. That led to four fixes: of [spends of a waiting record](bugs/spends-of-a-waiting-record-hang-the-node.md), [calls without a turn](bugs/calls-without-a-turn-hold-up-a-rescue.md), [growing buffers](bugs/crowds-in-turn-pass-a-cap-on-memory.md), and [long ids](bugs/long-ids-exhaust-memory.md), which do harm only if their replies are not read.

## Method

`tests/outside/models/dearest_calls.py` starts a builder and a relay, and caps the relay at 4 GiB (`RLIMIT_DATA`). The relay has a block of 260,000 payments, over 100,000 pooled, 20,000 records and 100,000 watched outputs. Each input is the dearest that a reading of the code found, and not a proven maximum. Each caller connects, sends, reads the whole reply and starts again. Meanwhile `submitpackage` of a new parent and child is sent four times a second, with the operator's password: for 1 s beside one caller, and 3 s beside 1,000. "Rescue" is the slowest acknowledgement. "MB" is the peak resident memory, and its rise in that row. "Ends" counts connections that ended.

Each table is one run, on three cores of a shared machine, with the crowd on one of them. Read it with these limits:

- Rows share one process, which is restarted only after a hang or a death. It keeps freed memory, so "+0" means that no more was needed.
- "Ends" for 1,000 usually includes 205 connections that were, by all signs, turned away before they had sent anything (795 may wait), and dialled again. So 205 means that no call had finished. Three seconds are then too short to reach the peak of memory.
- Signatures are simulated. Real ECDSA, full pools, groups, gateways and a builder's larger requests were not measured.
- The row of 260,000 confirmed spends is from a second run: in the first, the block was too deep to search. The script now makes 100 later blocks, not 200. That run repeated the death.

## After the fixes

Only the rows that the fixes bear on were measured again. This is a debug build, so "Ends" is no measure of what the fixes cost. The node stayed up, its `VmData` reached 2.2 GB, and the slowest rescue took 0.32 s.

| Method | Input | 1: rescue, s | MB | Ends | 1,000: rescue, s | MB | Ends |
|---|---|--:|--:|--:|--:|--:|--:|
| (none) | no crowd | 0.02 | 327 | | | | |
| `getpoolchanges` | wanting a displaced record of 1,400 inputs 1,900 times | 0.01 | 347 (+20) | 22 | 0.23 | 815 (+467) | 269 |
| `getrawtransaction` | a batch, decoded, 3,200 outputs | 0.01 | 815 (+0) | 0 | 0.07 | 1659 (+844) | 205 |
| `getrawtransaction` | a batch, confirmed, with 1,400 coins | 0.01 | 1659 (+0) | 0 | 0.05 | 2019 (+360) | 205 |
| `getrawtransaction` | a batch of 256, a displaced record of 1,400 inputs | 0.05 | 2020 (+0) | 5 | 0.11 | 2020 (+0) | 205 |
| `gettxout` | a batch of 256, a coin of that displaced record | 0.02 | 2020 (+0) | 4 | 0.19 | 2020 (+0) | 205 |
| `decoderawtransaction` | one script of 31,000 opcodes | 0.01 | 2020 (+0) | 201 | 0.03 | 2020 (+0) | 1798 |
| `gettxspendingprevout` | the 1,400 coins of the displaced record | 0.01 | 2020 (+0) | 146 | 0.07 | 2020 (+0) | 1083 |
| `gettxspendingprevout` | the displaced record's coins, 100 times over | 0.12 | 1737 (+2) | 2 | 0.19 | 1743 (+6) | 0 |
| `(any)` | an `id` of 30 MB | 0.01 | 1923 (+180) | 10 | 0.01 | 1924 (+1) | 0 |
| `rememberparent` | 435 inputs, no fee | 0.01 | 1924 (+0) | 281 | 0.04 | 1943 (+19) | 1949 |
| `rememberparent` | too cheap a rival of 100 clusters of 64 | 0.00 | 1943 (+0) | 716 | 0.01 | 1943 (+0) | 8257 |
| `rememberparent` | a child of 63 remembered parents | 0.01 | 1943 (+0) | 179 | 0.02 | 1943 (+0) | 930 |
| `getpackagestatus` | the displaced record | 0.01 | 1943 (+0) | 162 | 0.02 | 1943 (+0) | 823 |
| `getpackagestatus` | a record that waits behind 100 clusters of 64 | 0.01 | 1943 (+0) | 164 | 0.05 | 1943 (+0) | 1207 |
| `GET /events` | from the oldest event | 0.01 | 1943 (+0) | 0 | 0.07 | 1943 (+0) | 205 |
| `GET /metrics` |  | 0.01 | 1943 (+0) | 253 | 0.32 | 1943 (+0) | 2281 |

## Before, at 6cbef27b

| Method | Input | 1: rescue, s | MB | Ends | 1,000: rescue, s | MB | Ends |
|---|---|--:|--:|--:|--:|--:|--:|
| (none) | no crowd | 0.02 | 238 | | | | |
| `getbestblockhash` | a batch of 128 KiB | 0.01 | 305 (+67) | 134 | 0.26 | 949 (+644) | 1278 |
| `getblockcount` | a batch of 128 KiB | 0.00 | 949 (+0) | 167 | 0.04 | 973 (+24) | 1896 |
| `getblockchaininfo` | a batch of 128 KiB | 0.00 | 973 (+0) | 68 | 0.07 | 1236 (+263) | 549 |
| `getchaintips` | a batch of 128 KiB | 0.01 | 1236 (+0) | 63 | 0.03 | 1236 (+0) | 426 |
| `getdeploymentinfo` | a batch of 128 KiB | 0.01 | 1236 (+0) | 19 | 0.10 | 1236 (+0) | 205 |
| `getindexinfo` | a batch of 128 KiB | 0.01 | 1236 (+0) | 26 | 0.08 | 1236 (+0) | 355 |
| `getmempoolinfo` | a batch of 128 KiB | 0.02 | 1236 (+0) | 26 | 0.04 | 1236 (+0) | 365 |
| `getnetworkinfo` | a batch of 128 KiB | 0.01 | 1236 (+0) | 1 | 0.04 | 1236 (+0) | 205 |
| `getstoreinfo` | a batch of 128 KiB | 0.02 | 1236 (+0) | 1 | 0.08 | 1236 (+0) | 205 |
| `help` | a batch of 128 KiB | 0.02 | 1236 (+0) | 1 | 0.13 | 1235 (+0) | 205 |
| `uptime` | a batch of 128 KiB | 0.02 | 1061 (+1) | 72 | 0.06 | 1107 (+46) | 503 |
| `getaddednodeinfo` | a batch of 128 KiB | 0.02 | 1107 (+0) | 1 | 0.12 | 1115 (+8) | 205 |
| `getgroupinfo` | a batch of 128 KiB | 0.02 | 1115 (+0) | 1 | 0.05 | 1203 (+88) | 205 |
| `getnettotals` | a batch of 128 KiB | 0.01 | 1203 (+0) | 2 | 0.24 | 1204 (+1) | 205 |
| `getpeerinfo` | a batch of 128 KiB | 0.01 | 1204 (+0) | 0 | 0.03 | 1229 (+25) | 205 |
| `getstatus` | a batch of 128 KiB | 0.01 | 1229 (+0) | 1 | 0.08 | 1229 (+0) | 205 |
| `listbanned` | a batch of 128 KiB | 0.02 | 1229 (+0) | 90 | 0.08 | 1229 (+0) | 511 |
| `estimatesmartfee` | a batch, 1,008 blocks, conservative | 0.04 | 1229 (+0) | 5 | 0.22 | 1229 (+0) | 205 |
| `getblockhash` | a batch | 0.01 | 1229 (+0) | 54 | 0.12 | 1230 (+1) | 673 |
| `getblockheader` | a batch of 64 | 0.01 | 1230 (+0) | 379 | 0.09 | 1230 (+0) | 6701 |
| `waitfornewblock` | a batch, 1 ms each | 0.01 | 1230 (+0) | 2 | 0.21 | 1229 (+0) | 205 |
| `getrawmempool` | verbose | 0.01 | 1131 (+53) | 2 | 0.03 | 1184 (+106) | 215 |
| `getmempoolfeeratediagram` |  | 0.02 | 1184 (+106) | 10 | 0.02 | 1078 (+0) | 257 |
| `getmempoolentry` | a batch, in a chain of 64 | 0.01 | 1078 (+0) | 13 | 0.07 | 1079 (+1) | 205 |
| `getmempoolancestors` | verbose, 63 of them | 0.00 | 1079 (+0) | 840 | 0.47 | 1079 (+0) | 10330 |
| `getmempooldescendants` | a batch, verbose, 63 of them | 0.00 | 1121 (+42) | 2 | 0.12 | 1487 (+408) | 205 |
| `getmempoolcluster` | a batch, 64 members | 0.01 | 1487 (+0) | 17 | 0.10 | 2178 (+691) | 205 |
| `getpoolchanges` | no cursor, wanting six of 1,400 inputs | 0.00 | 2178 (+0) | 20 | 0.02 | 2178 (+0) | 285 |
| `getpoolchanges` | wanting a displaced record of 1,400 inputs 1,900 times | 0.46 | 2178 (+0) | 1 | 0.40 | 2179 (+1) | 209 |
| `getrawtransaction` | a batch, decoded, 3,200 outputs | 0.01 | 1666 (+122) | 0 | 0.14 | 2255 (+589) | 205 |
| `getrawtransaction` | a batch, confirmed, with 1,400 coins | 0.02 | 2402 (+146) | 0 | **over 11** | **died** | 1205 |
| `getrawtransaction` | a batch of 256, a displaced record of 1,400 inputs | 0.16 | 149 (+7) | 12 | 0.57 | 304 (+155) | 246 |
| `gettxout` | a batch of 256, a coin of that displaced record | 0.22 | 304 (+0) | 10 | 0.83 | 304 (+0) | 236 |
| `gettxoutproof` | 1,900 txids of the full block | 0.01 | 310 (+6) | 3 | 0.42 | 839 (+529) | 219 |
| `getblock` | the full block, hex | 0.03 | 1084 (+245) | 0 | 0.04 | 1418 (+579) | 214 |
| `getblock` | the full block, verbosity 3 | 0.01 | 1238 (+246) | 0 | 0.03 | 1961 (+960) | 205 |
| `getblockscripts` | a batch, a page of the full block | 0.01 | 1807 (+43) | 0 | 0.06 | 1879 (+821) | 205 |
| `decoderawtransaction` | 30,000 outputs | 0.02 | 1764 (+264) | 10 | 0.29 | 1944 (+180) | 54 |
| `decoderawtransaction` | one script of 31,000 opcodes | 0.02 | 1305 (+48) | 218 | **3.0** | 876 (+0) | 1788 |
| `gettxspendingprevout` | 260,000 confirmed spends, with hex | 0.02 | 286 (+150) | 0 | 0.21 | 565 (+268) | 0 |
| `gettxspendingprevout` | 1,400 coins of one pooled spender, with hex | 0.00 | 1197 (+321) | 0 | 0.07 | 2452 (+1255) | 212 |
| `gettxspendingprevout` | the 1,400 coins of the displaced record | **1.0** | 2018 (+948) | 3 | **8.8** | 876 (+0) | 227 |
| `gettxspendingprevout` | the displaced record's coins, 100 times over | **over 11** | 876 (+0) | 0 | **over 11** | 291 (+148) | 0 |
| `(any)` | an `id` of 30 MB | 0.02 | 264 (+127) | 8 | 0.09 | 357 (+122) | 0 |
| `(any)` | 15,000,000 arguments | 0.01 | 547 (+252) | 0 | 0.02 | 676 (+364) | 0 |
| `(any)` | a batch of 65,000 numbers | 0.01 | 549 (+102) | 8 | 0.49 | 932 (+618) | 205 |
| `testmempoolaccept` | 435 inputs, no fee | 0.01 | 932 (+0) | 303 | 0.19 | 932 (+0) | 2611 |
| `testmempoolaccept` | too cheap a rival of 100 clusters of 64 | 0.01 | 932 (+0) | 162 | 0.08 | 932 (+0) | 1545 |
| `testmempoolaccept` | a child of 63 remembered parents | 0.01 | 932 (+0) | 208 | 0.04 | 932 (+0) | 1109 |
| `sendrawtransaction` | 435 inputs, no fee | 0.01 | 932 (+0) | 269 | 0.17 | 942 (+10) | 2999 |
| `sendrawtransaction` | too cheap a rival of 100 clusters of 64 | 0.01 | 942 (+0) | 12 | 0.11 | 942 (+0) | 1374 |
| `sendrawtransaction` | a child of 63 remembered parents | 0.02 | 942 (+0) | 83 | 0.04 | 942 (+0) | 508 |
| `submitpackage` | 435 inputs, no fee | 0.03 | 942 (+0) | 0 | 0.18 | 959 (+17) | 205 |
| `submitpackage` | too cheap a rival of 100 clusters of 64 | 0.03 | 959 (+0) | 0 | 0.06 | 959 (+0) | 205 |
| `submitpackage` | a child of 63 remembered parents | 0.02 | 959 (+0) | 95 | 0.04 | 959 (+0) | 502 |
| `rememberparent` | 435 inputs, no fee | 0.03 | 959 (+0) | 91 | **2.0** | 959 (+0) | 5215 |
| `rememberparent` | too cheap a rival of 100 clusters of 64 | 0.02 | 959 (+0) | 138 | 0.21 | 959 (+0) | 8612 |
| `rememberparent` | a child of 63 remembered parents | 0.01 | 959 (+0) | 350 | **2.9** | 958 (+0) | 4208 |
| `submitpackage` | a batch, a pooled chain of 64 again | 0.01 | 215 (+0) | 76 | 0.14 | 522 (+307) | 406 |
| `getblocktemplate` |  | 0.02 | 522 (+0) | 9 | 0.07 | 522 (+0) | 244 |
| `listspends` | 100,000 spends, with hex | 0.01 | 610 (+88) | 1 | 0.22 | 1353 (+802) | 214 |
| `getpackagestatus` | the displaced record | 0.01 | 1316 (+12) | 295 | **2.3** | 1251 (+0) | 4697 |
| `getpackagestatus` | a record that waits behind 100 clusters of 64 | 0.01 | 1251 (+0) | 182 | **3.8** | 1251 (+0) | 3849 |
| `GET /events` | from the oldest event | 0.01 | 1251 (+0) | 0 | **1.3** | 1251 (+0) | 205 |
| `GET /health` |  | 0.00 | 1251 (+0) | 1906 | 0.01 | 1251 (+0) | 7832 |
| `GET /metrics` |  | 0.00 | 1251 (+0) | 642 | 0.56 | 1251 (+0) | 8312 |
| `GET /dashboard/diagram` |  | 0.00 | 1251 (+0) | 276 | 0.01 | 1251 (+0) | 1205 |
| `GET /dashboard/peers` |  | 0.00 | 1251 (+0) | 2018 | 0.01 | 1251 (+0) | 8000 |
| `GET /dashboard/status` |  | 0.00 | 1251 (+0) | 1879 | 0.01 | 1251 (+0) | 8000 |
| `GET /dashboard/cluster` |  | 0.00 | 1251 (+0) | 1574 | 0.01 | 1251 (+0) | 13914 |
| `GET /dashboard/packages` |  | 0.01 | 1251 (+0) | 181 | 0.01 | 1251 (+0) | 888 |
