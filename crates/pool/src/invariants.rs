//! A slow check that the pool's structures agree with each other, for tests and the simulator.

use ferro_chain::ChainView;
use ferro_linearize::{Graph, Linearizer, TxSet};

use crate::graph::Cluster;
use crate::{Pool, policy};

impl Pool {
    /// Rebuilds everything that the pool derives from its transactions, and compares.
    ///
    /// # Panics
    ///
    /// If anything disagrees, or a transaction is not valid on `chain`, witnesses and all.
    pub fn assert_invariants(&self, chain: &dyn ChainView) {
        let mut linearizer = Linearizer::new(0);
        let mut keys = Vec::new();
        let (mut members, mut inputs, mut fee_sat, mut body_bytes) = (0, 0, 0, 0);
        let mut clusters = 0;
        for (slot, stored) in self.graph.iter() {
            assert_eq!(self.slot_of(&stored.tx.txid()), Some(slot), "the txid is indexed");
            for outpoint in stored.tx.outpoints() {
                assert_eq!(self.spender_of(&outpoint), Some(slot), "{outpoint} has one spender");
            }
            inputs += stored.tx.input_count();
            fee_sat += self.fee_at(slot);
            body_bytes += stored.tx.allocated_bytes();

            let cluster = self.graph.cluster(slot);
            if cluster.position_of(slot) == 0 {
                self.assert_cluster(&cluster, chain, &mut linearizer);
                members += cluster.members.len();
                clusters += usize::from(cluster.members.len() > 1);
                keys.extend(cluster.keys());
            }
        }
        assert_eq!(members, self.len(), "every transaction is in one cluster");
        if self.graph.hidden_len() == 0 {
            assert_eq!(self.lookup.counts(), (self.len(), inputs), "the tables hold nothing else");
            assert_eq!((self.body_bytes, self.graph.cluster_count()), (body_bytes, clusters));
        } else {
            assert!(self.is_preparing() || self.wants_tidying(), "nothing stays hidden");
        }
        assert_eq!(self.graph.index().fee_sat(), fee_sat);

        keys.sort_unstable();
        let index = self.graph.index();
        let spelled = |key: crate::graph::ChunkKey| (key, key.feerate(), key.slot);
        assert!(index.iter_after(None).map(spelled).eq(keys.iter().copied().map(spelled)));
        assert_eq!(index.vbytes(), keys.iter().map(|key| key.vbytes()).sum::<u64>());
        let mut ahead_vbytes = 0;
        let left_out = keys.into_iter().find(|key| {
            ahead_vbytes += key.vbytes();
            ahead_vbytes > self.limits.block_vbytes
        });
        assert_eq!(index.first_left_out(), left_out, "the mark follows the next block");
        assert!(self.displaced.bytes() <= self.limits.displaced_bytes);
    }

    fn assert_cluster(
        &self,
        cluster: &Cluster,
        chain: &dyn ChainView,
        linearizer: &mut Linearizer,
    ) {
        let tip = chain.tip();
        let mut graph = Graph::new();
        for (position, member) in cluster.members.iter().enumerate() {
            let tx = self.tx_at(member.slot);
            let mut parents = TxSet::EMPTY;
            let coins = tx.outpoints().map(|outpoint| match self.slot_of(&outpoint.txid) {
                Some(parent) => {
                    parents.insert(cluster.position_of(parent));
                    self.tx_at(parent).coin(outpoint.vout, tip.height + 1)
                }
                None => chain.coin(&outpoint),
            });
            let coins: Vec<_> = coins.collect::<Option<_>>().expect("every input exists");
            assert_eq!(policy::check_alone(tx, &self.limits, &tip), Ok(()));
            assert_eq!(policy::check_spends(tx, &coins, chain, &tip), Ok(self.fee_at(member.slot)));
            assert_eq!(self.verify_afresh(tx, &coins), Ok(()), "no forged witness is pooled");
            assert_eq!(member.feerate(), self.graph.feerate(member.slot));
            assert_eq!(member.feerate().size, tx.vsize());
            graph.push(member.feerate(), parents).expect("parents come first");
            assert_eq!(member.ancestors, graph.ancestors(position));
        }
        assert_eq!(graph.component(0, graph.all()), graph.all(), "a cluster is connected");
        assert!(graph.len() <= self.limits.cluster_txs);
        assert!(graph.total(graph.all()).size <= self.limits.cluster_vbytes);

        let mut chunks: Vec<_> = cluster.chunks().collect();
        assert!(cluster.keys().is_sorted(), "feerates fall");
        if cluster.is_optimal {
            let best = linearizer.linearize(&graph, None, u64::MAX).chunks;
            let mut best: Vec<_> = best.iter().map(|chunk| chunk.txs).collect();
            best.sort_unstable_by_key(|chunk| chunk.0);
            chunks.sort_unstable_by_key(|chunk| chunk.0);
            assert_eq!(chunks, best, "the chunks are optimal, and split as finely as can be");
        }
    }
}
