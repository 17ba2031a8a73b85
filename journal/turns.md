# Taking memory and time before they are spent

## The problem

Crowds within every stated limit took [4.7 GB with short batches](bugs/short-batches-swell-a-hundredfold.md) and [5.7 GB with listings](bugs/many-listings-exhaust-memory.md), and [held up a rescue for over 10 s](bugs/batches-of-reads-hold-up-a-rescue.md). The limits counted the bytes of requests and of replies, and nothing in between.

## The rule

A caller waits while it holds only its request. Each later stage has a few places: decoded elements, trips through the main loop, copies of the pool, and workers that write. Strangers and readers have one set of places, and wallets and the operator another. Strangers and readers also leave a quarter of the room for replies.

## Options

| Option | Why not, or why |
|---|---|
| Decode a batch a trip at a time | Not built. It bounds the plans, and not the errors, which are fifty times the request and must all be written. |
| Refuse a batch that finds no room in the replies' budget | Not built. Strangers' long polls could then refuse a wallet's batch for good. |
| **Wait for room by the count of commas** | It needs no parsing, covers long arguments too, and stalled holders make way as they do for uploads. It overcounts an honest batch about fourfold. |
| End a trip after a millisecond | Not built. Which reads share a moment would depend on the scheduler. Trips end by the items that they have copied. |
| Slice every `gettxspendingprevout` of over 16 outputs | Written first. The benchmarks ask it together with the tip, and count on one moment for both. Only searches of the chain for over 1,024 outputs are sliced. |

## What it missed

Turns that each method must ask for [were not enough](bugs/calls-without-a-turn-hold-up-a-rescue.md), and [short replies and ids](bugs/long-ids-exhaust-memory.md) had to be counted too.
