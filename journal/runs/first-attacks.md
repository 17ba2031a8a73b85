# Attacks that worked at e160449

This is what [the hostile peers](../../tests/outside/attacks/README.md) did before any defence against them. There is no link delay or other traffic, and without the attacker every rescue takes under 0.2 s. Paths are under `crates/`; the
causes are from reading.

| Script | Seen | The attacker spends | Likely cause |
|---|---|---|---|
| `flight_jam.py` | 5 of 6 children sent by `sendrawtransaction` reach every relay and **no builder**, for three blocks | 9 links, no coins | `relay/src/gossip/fetching.rs`: pushes renew a flight for ever, so honest offers stay in reserve |
| `flight_jam.py --method submitpackage --courier off`, with `--parent-pad 25000` or `--bumpers 6` | the same for packages | the same; 33,400 sat with bumpers | the express push is skipped or used up |
| `door_signatures.py` | rescues take 15 to 24 s, **by courier** | 220 links a builder, no coins | `delivery/src/door.rs`: signatures before fees, on the main loop, booked at a tenth of their cost |
| `door_quotes.py` | 24 to 33 s by courier, over 60 s by gossip; on a faster machine, only stalls of over 1 s | 24 links a builder; 814,000 sat staked | the same file: 126 exact quotes in one turn of 1.7 s |
| `empty_records.py` | one turn of the main loop lasts 3 to 13 s | one link at a time, no coins | `transport/src/lanes.rs`: Noise loops over empty records inside one read |
| `push_clog.py` | over 60 s with one honest outbound peer and no courier | 92 links, 22 MB, 63,000 sat | `relay/src/gossip/express.rs`: an honest node is charged for pushes that it forwards |
| `twin_signatures.py` | 6 to 11 s; turns of over 2 s | 71 links a victim; 97,000 sat staked | `pool/src/admission/inputs.rs`: each retry verifies 1,400 signatures, uncharged |
| `courier_memory.py` | a builder grows by 2.5 to 2.9 GiB | 15,000 links | Noise's buffers are outside the 128 MiB bound |
| `rpc_slots.py` | no wallet is served | 82 kB, no password | `daemon/src/rpc/http.rs`: 4,096 unfinished requests hold every slot |
| `split_flush.py` | a rescue that outbids the block is **refused for six blocks of six** | nothing, when blocks are full | a node takes its own pool for the builders' |
| `split_relay.py` | 39.5 MB cross every relay | 36,750 sat: 0.0009 a byte | junk is priced by a fee that is never paid |
