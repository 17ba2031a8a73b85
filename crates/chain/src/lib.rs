//! The stand-in chain: transactions, coins, signatures, blocks and forks.
