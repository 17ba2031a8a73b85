//! Whole networks of [`Peers`](super::Peers), in virtual time.
