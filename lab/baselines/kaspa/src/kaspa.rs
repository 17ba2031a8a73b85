//! Kaspa's pool as a contender: its default policy, one thread, and one transaction a call.

use std::sync::Arc;

use kaspa_consensus_core::Hash;
use kaspa_consensus_core::api::ConsensusApi;
use kaspa_consensus_core::api::args::{TransactionValidationArgs, TransactionValidationBatchArgs};
use kaspa_consensus_core::block::{
    BlockTemplate, MutableBlock, TemplateBuildMode, TemplateTransactionSelector,
    VirtualStateApproxId,
};
use kaspa_consensus_core::coinbase::MinerData;
use kaspa_consensus_core::config::params::MAINNET_PARAMS;
use kaspa_consensus_core::errors::block::RuleError;
use kaspa_consensus_core::errors::tx::TxResult;
use kaspa_consensus_core::header::Header;
use kaspa_consensus_core::mass::{
    BlockMassLimits, NonContextualMasses, transaction_estimated_serialized_size,
};
use kaspa_consensus_core::subnets::{SUBNETWORK_ID_COINBASE, SUBNETWORK_ID_NATIVE};
use kaspa_consensus_core::tx::{
    MutableTransaction, ScriptPublicKey, Transaction, TransactionInput, TransactionOutpoint,
    TransactionOutput, UtxoEntry,
};
use kaspa_mining::manager::MiningManager;
use kaspa_mining::mempool::tx::{Orphan, Priority, RbfPolicy};
use kaspa_mining::model::tx_query::TransactionQuery;

use crate::contest::Contender;
use crate::traffic::{Payment, Source};

const COIN_SOMPI: u64 = 1 << 50;
const FLOOR_SOMPI_PER_GRAM: f64 = 100.0;
/// How many of these payments a mainnet block takes.
const MAINNET_BLOCK_TXS: f64 = 192.0;
const DEFAULT_CAPACITY_TXS: f64 = 1e6;

pub struct Kaspa {
    manager: MiningManager,
    chain: Chain,
    /// The id and output value of each payment. It is filled at the start, so that the pool is not
    /// charged for its memory.
    made: Vec<(Hash, u64)>,
    made_count: usize,
}

/// A chain on which every coin exists. It has no signatures, merkle roots or storage mass.
struct Chain {
    height: u64,
    script: ScriptPublicKey,
}

impl Contender for Kaspa {
    type Tx = Transaction;
    type Block = BlockTemplate;

    fn new(capacity: Option<&[Payment]>, block_txs: usize, payments: usize) -> Self {
        let scaled = |mass: u64| (mass as f64 * block_txs as f64 / MAINNET_BLOCK_TXS) as u64;
        let BlockMassLimits { storage, compute, transient } = MAINNET_PARAMS.block_mass_limits;
        let [storage, compute, transient] = [storage, compute, transient].map(scaled);
        let manager = MiningManager::new_with_extended_config(
            100,
            false,
            BlockMassLimits { storage, compute, transient },
            MAINNET_PARAMS.block_lane_limits,
            capacity.map_or(1.0, |payments| payments.len() as f64 / DEFAULT_CAPACITY_TXS),
            None,
            Arc::default(),
        );
        let script = ScriptPublicKey::from_vec(0, [&[0x20][..], &[7; 32], &[0xac]].concat());
        let made = vec![(Hash::from_u64_word(1), 0); payments];
        Self { manager, chain: Chain { height: 0, script }, made, made_count: 0 }
    }

    fn build(&mut self, payment: &Payment) -> Transaction {
        let mut total_sompi = 0;
        let input = |source| {
            let ((id, value), index) = match source {
                Source::Confirmed(number) => ((Hash::from_u64_word(number.into()), COIN_SOMPI), 0),
                Source::Earlier { payment, vout } => (self.made[payment], vout),
            };
            total_sompi += value;
            TransactionInput::new(TransactionOutpoint::new(id, index), vec![1; 66], 0, 1)
        };
        let mut inputs: Vec<_> = payment.inputs().map(input).collect();
        inputs.shrink_to_fit();
        let outputs = vec![TransactionOutput::new(0, self.chain.script.clone()); 2];
        let mut tx =
            Transaction::new_non_finalized(0, inputs, outputs, 0, SUBNETWORK_ID_NATIVE, 0, vec![]);
        let fee_sompi = (payment.feerate * FLOOR_SOMPI_PER_GRAM * compute_mass(&tx) as f64).ceil();
        let share_sompi = (total_sompi - fee_sompi as u64) / 2;
        tx.outputs.iter_mut().for_each(|output| output.value = share_sompi);
        tx.finalize();
        self.made[self.made_count] = (tx.id(), share_sompi);
        self.made_count += 1;
        tx
    }

    fn admit(&mut self, tx: Transaction) {
        let (priority, orphan, rbf) = (Priority::Low, Orphan::Forbidden, RbfPolicy::Allowed);
        let result =
            self.manager.validate_and_insert_transaction(&self.chain, tx, priority, orphan, rbf);
        assert_eq!(result.expect("it pays").accepted.len(), 1);
    }

    fn template(&mut self) -> BlockTemplate {
        let miner = MinerData::new(self.chain.script.clone(), vec![]);
        self.manager.get_block_template(&self.chain, &miner).expect("the chain refuses nothing")
    }

    /// A new tip also empties the cache of templates.
    fn mine(&mut self, block: &BlockTemplate) -> usize {
        self.chain.height += 1;
        block.block.transactions.len() - 1
    }

    fn remove(&mut self, block: &BlockTemplate) {
        let (height, txs) = (self.chain.height, &block.block.transactions);
        self.manager.handle_new_block_transactions(&self.chain, height, txs).expect("it is valid");
    }

    fn pooled(&self) -> usize {
        self.manager.transaction_count(TransactionQuery::TransactionsOnly)
    }

    fn finish(self) {
        assert_eq!(self.manager.transaction_count(TransactionQuery::OrphansOnly), 0);
    }
}

impl ConsensusApi for Chain {
    fn build_block_template(
        &self,
        miner: MinerData,
        mut selector: Box<dyn TemplateTransactionSelector>,
        _: TemplateBuildMode,
    ) -> Result<BlockTemplate, RuleError> {
        let mut txs = selector.select_transactions();
        // The pool skips a block's first transaction.
        txs.push(Transaction::new(0, vec![], vec![], 0, SUBNETWORK_ID_COINBASE, 0, vec![]));
        let last = txs.len() - 1;
        txs.swap(0, last);
        let block = MutableBlock::new(Header::from_precomputed_hash(Hash::default(), vec![]), txs);
        Ok(BlockTemplate::new(block, miner, false, 0, 0, Hash::default(), vec![]))
    }

    fn validate_mempool_transaction(
        &self,
        tx: &mut MutableTransaction,
        _: &TransactionValidationArgs,
    ) -> TxResult<()> {
        let confirmed = || UtxoEntry::new(COIN_SOMPI, self.script.clone(), 0, false, None);
        let inputs = tx.entries.iter_mut().map(|entry| entry.get_or_insert_with(confirmed).amount);
        let input_sompi: u64 = inputs.sum();
        let output_sompi: u64 = tx.tx.outputs.iter().map(|output| output.value).sum();
        tx.calculated_fee = Some(input_sompi - output_sompi);
        Ok(())
    }

    fn validate_mempool_transactions_in_parallel(
        &self,
        txs: &mut [MutableTransaction],
        _: &TransactionValidationBatchArgs,
    ) -> Vec<TxResult<()>> {
        txs.iter_mut()
            .map(|tx| self.validate_mempool_transaction(tx, &Default::default()))
            .collect()
    }

    fn calculate_transaction_non_contextual_masses(
        &self,
        tx: &Transaction,
    ) -> TxResult<NonContextualMasses> {
        let transient_mass = 4 * transaction_estimated_serialized_size(tx);
        Ok(NonContextualMasses::new(compute_mass(tx), transient_mass))
    }

    fn get_virtual_daa_score(&self) -> u64 {
        self.height
    }

    fn get_virtual_state_approx_id(&self) -> VirtualStateApproxId {
        VirtualStateApproxId::new(self.height, 0.into(), Hash::default())
    }
}

/// Mainnet's mass, for inputs of one signature and outputs of one key.
fn compute_mass(tx: &Transaction) -> u64 {
    let script_bytes = (2 + 34) * tx.outputs.len() as u64;
    transaction_estimated_serialized_size(tx)
        + MAINNET_PARAMS.mass_per_script_pub_key_byte * script_bytes
        + MAINNET_PARAMS.mass_per_sig_op * tx.inputs.len() as u64
}
