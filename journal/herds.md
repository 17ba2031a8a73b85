# Herds with forty builders

A herd of closes cost its node a message, a write and a receipt for each close at each builder, and [failed a rehearsal](rehearsals.md). Offers and receipts now go in batches.
