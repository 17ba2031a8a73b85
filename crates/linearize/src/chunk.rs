use crate::{FeeRate, Graph, MAX_TXS, TxSet};

/// Transactions that are worth confirming together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    /// Its members, which are next to each other in their linearization.
    pub txs: TxSet,
    /// Their total fee and size.
    pub feerate: FeeRate,
}

impl Chunk {
    #[inline]
    pub(crate) fn single(graph: &Graph, tx: usize) -> Self {
        Self { txs: TxSet::single(tx), feerate: graph.feerate(tx) }
    }

    #[inline]
    pub(crate) fn absorb(&mut self, other: Self) {
        self.txs |= other.txs;
        self.feerate += other.feerate;
    }
}

/// The chunks of `order` as it stands, best first, written into `buffer`.
///
/// A group joins the one before it only if its feerate is strictly higher.
///
/// # Panics
///
/// May panic unless `order` lists distinct transactions of `graph`.
pub fn chunk_order<'a>(
    graph: &Graph,
    order: &[u8],
    buffer: &'a mut [Chunk; MAX_TXS],
) -> &'a [Chunk] {
    let mut len = 0;
    for &tx in order {
        let mut last = Chunk::single(graph, tx.into());
        while len > 0 && last.feerate.cmp_rate(buffer[len - 1].feerate).is_gt() {
            len -= 1;
            last.absorb(buffer[len]);
        }
        buffer[len] = last;
        len += 1;
    }
    &buffer[..len]
}
