//! What saved packages see of the rest of the node. Every verdict of the pool comes through here.

use std::ops::Range;

use ferro_chain::{BlockHash, ChainView, Tx, Txid};
use ferro_linearize::{FeeRate, TxSet};
use ferro_pool::{
    Accepted, Bid, BidAccepted, Member, MemberOutcome, Options, Pool, Reason, Refusal,
};
use ferro_wire::Clock;

use super::ancestors::pooled_tx;
use super::calls::request::FeeCap;
use super::ladder::base::Heights;
use super::log::Log;
use super::record::Submitter;

/// The parts of the node that saved packages work on.
pub struct Context<'a> {
    /// The node's pool.
    pub pool: &'a mut Pool,
    /// The chain that the pool is in step with.
    pub chain: &'a dyn ChainView,
    /// Absent on a lone node.
    pub log: Option<&'a mut dyn Log>,
    /// The present time.
    pub clock: Clock,
    /// The heights that the builders have named.
    pub heights: &'a dyn Heights,
    /// Whether the node has caught up with the chain, or as far as its disk lets it.
    pub is_ready: bool,
    /// Whether it acts on an old tip while it waits for a better one, which may have ended any goal or rival.
    pub expects_better_tip: bool,
    /// The height of the best header, while the disk keeps the tip from it.
    pub held_back_from: Option<u32>,
    /// The tip's moves that are on their way to the disk.
    pub steps_being_saved: Range<u64>,
    /// The height that depths are counted from before a record ends: most builders have our chain up to there.
    pub agreed_height: u32,
    /// The best block that it knows of, if that is above the tip and so still on its way.
    pub coming: Option<BlockHash>,
    /// Whether this pool's template is a builder's. A relay's says nothing about the next block.
    pub is_builder: bool,
    /// The least feerate that the builders take for their next block, as far as that is proved.
    pub going_price: FeeRate,
    /// The least at which a relay saves what its own floor refuses.
    pub saving_price: FeeRate,
}

/// A client's package, as the pool is to judge it.
#[derive(Clone, Debug)]
pub(super) struct ClientPackage {
    pub(super) txs: Vec<Tx>,
    /// Its ancestors that are saved here, and that the floor keeps out of the pool.
    pub(super) ancestors: Vec<Tx>,
    pub(super) max_feerate: Option<FeeCap>,
    /// Whose saved records it must outbid [without the builders' word](Submitter::is_believed_by).
    pub(super) caller: Submitter,
    /// See [`Options::withheld_sat`].
    pub(super) withheld_sat: u64,
    /// Whether these very witnesses have been checked.
    pub(super) is_verified: bool,
    /// Whether it came by `sendrawtransaction`, which fails if its transaction is confirmed.
    pub(super) is_lone: bool,
    /// Whether it is a ladder's, and so goes by the [`rung_price`](Context::rung_price).
    pub(super) is_rung: bool,
    /// Whether it is a rung that is saved although it does not outbid the node's other ladders.
    pub(super) is_behind: bool,
    /// The same, where the saved records that this pool lacks have been counted too.
    pub(super) is_behind_all: bool,
}

impl ClientPackage {
    pub(super) fn new(txs: Vec<Tx>, ancestors: Vec<Tx>, max_feerate: Option<FeeCap>) -> Self {
        let [is_verified, is_lone, is_rung, is_behind, is_behind_all] = [false; 5];
        Self {
            txs,
            ancestors,
            max_feerate,
            caller: Submitter::STRANGER,
            withheld_sat: 0,
            is_verified,
            is_lone,
            is_rung,
            is_behind,
            is_behind_all,
        }
    }

    pub(super) fn sent_by(self, caller: Submitter) -> Self {
        Self { caller, ..self }
    }

    /// Whether the client is to be told that the call failed, although the pool has no objection.
    pub(super) fn fails_as_confirmed(&self, accepted: &Accepted) -> bool {
        self.is_lone
            && accepted
                .members
                .last()
                .is_some_and(|member| member.standing == MemberOutcome::Confirmed)
    }
}

impl Context<'_> {
    /// Whether no member of d8508d99 can follow this one's log.
    pub(crate) fn has_fourth_format(&self) -> bool {
        self.log.as_deref().is_none_or(|log| log.has_fourth_format())
    }

    /// Judges a client's package, with a quote if it is refused, and changes nothing.
    pub(super) fn test_package(
        &mut self,
        client_package: &ClientPackage,
    ) -> Result<BidAccepted, Refusal> {
        let (bid, options) = self.terms_of(client_package);
        let verdict = self.pool.test_bid(bid, self.chain, options);
        verdict.or_else(|refusal| self.let_wait(client_package, refusal))
    }

    /// The same, and admits it if the pool has room.
    pub(super) fn submit_package(
        &mut self,
        client_package: &ClientPackage,
    ) -> Result<BidAccepted, Refusal> {
        let (bid, options) = self.terms_of(client_package);
        let verdict = self.pool.submit_bid(bid, self.chain, options);
        verdict.or_else(|refusal| self.let_wait(client_package, refusal))
    }

    /// Whether the pool, or the builders at `price`, would take saved transactions, with siblings if they need
    /// those. It changes nothing. A signature that has yet to be verified is given the benefit of the doubt.
    pub(super) fn dry_run(
        &mut self,
        (txs, siblings): (&[Tx], &[Tx]),
        is_verified: bool,
        price: FeeRate,
        quote: bool,
    ) -> Result<BidAccepted, Refusal> {
        let bid = Bid { txs, ancestors: siblings, going_price: self.second_way(price) };
        let options = Options { quote, skip_signatures: is_verified, ..Options::default() };
        match self.pool.test_bid(bid, self.chain, options) {
            Err(it) if it.reason == Reason::Unverified && !is_verified => {
                self.dry_run((txs, siblings), true, price, quote)
            }
            verdict => verdict,
        }
    }

    /// Offers saved transactions to the pool.
    pub(super) fn admit(&mut self, txs: &[Tx], is_verified: bool) -> Result<Accepted, Refusal> {
        let unix_s = self.clock.unix_s().into();
        let options = Options { unix_s, skip_signatures: is_verified, ..Options::default() };
        self.pool.submit(txs, self.chain, options)
    }

    pub(super) fn is_pooled(&self, txs: &[Tx]) -> bool {
        txs.iter().all(|tx| self.pool.contains(&tx.txid()))
    }

    /// Whether a transaction is pooled or confirmed.
    pub(super) fn knows(&self, tx: &Tx) -> bool {
        self.pool.known_member(tx, self.chain).is_some()
    }

    /// A transaction that is pooled, or in a block that the disk keeps the tip from.
    pub(super) fn tx_above_tip(&self, txid: &Txid) -> Option<Tx> {
        let skimmed = || self.chain.ahead()?.confirmed_tx(txid, self.tip_height() + 1);
        pooled_tx(self.pool, txid).or_else(skimmed)
    }

    pub(super) fn tip_height(&self) -> u32 {
        self.chain.tip().height
    }

    /// The height that deadlines go by. They wait for neither our disk nor the blocks that we lack.
    pub(super) fn reached_height(&self) -> u32 {
        let ahead = self.held_back_from.max(self.heights.reached_by_most());
        ahead.unwrap_or(0).max(self.tip_height())
    }

    /// The least at which a relay shows a rung that its own floor refuses. A price that is not proved must
    /// not raise a ladder by ruling out its rung.
    pub(super) fn rung_price(&self) -> FeeRate {
        self.saving_price.lower(self.going_price)
    }

    /// Accepts a refused package as kept out, if it is to wait behind another ladder.
    fn let_wait(&self, package: &ClientPackage, refusal: Refusal) -> Result<BidAccepted, Refusal> {
        if !package.is_behind || !refusal.reason.is_fee() {
            return Err(refusal);
        }
        let fees_sat =
            self.pool.fees_sat(&[&*package.txs, &package.ancestors].concat(), self.chain)?;
        let standing = |tx: &Tx| match self.pool.twin_of(tx) {
            Some(twin) if twin == tx => MemberOutcome::Pooled,
            Some(twin) => MemberOutcome::OtherWtxid(twin.wtxid()),
            None if self.chain.confirmed_height(&tx.txid()).is_some() => MemberOutcome::Confirmed,
            None => MemberOutcome::Added,
        };
        let is_new = |at: &usize| standing(&package.txs[*at]) == MemberOutcome::Added;
        let new: TxSet = (0..package.txs.len()).filter(is_new).collect();
        let member = |(at, tx): (usize, &Tx)| Member {
            standing: standing(tx),
            fee_sat: fees_sat[at],
            vsize: tx.vsize(),
            chunk_feerate: refusal.feerate.filter(|_| new.contains(at)),
            chunk_mates: if new.contains(at) { new } else { TxSet::EMPTY },
        };
        let members = package.txs.iter().enumerate().map(member).collect();
        let accepted = Accepted { members, replaced: Vec::new(), replacement: None };
        Ok(BidAccepted { accepted, kept_out: Some(refusal) })
    }

    fn second_way(&self, price: FeeRate) -> Option<FeeRate> {
        (!self.is_builder).then_some(price)
    }

    fn terms_of<'t>(&self, client_package: &'t ClientPackage) -> (Bid<'t>, Options) {
        let ClientPackage { txs, ancestors, withheld_sat, is_verified, .. } = client_package;
        let options = Options {
            unix_s: self.clock.unix_s().into(),
            withheld_sat: *withheld_sat,
            quote: true,
            skip_signatures: *is_verified,
            is_new_call: !is_verified,
            ..Options::default()
        };
        let price = if client_package.is_rung { self.rung_price() } else { self.saving_price };
        (Bid { txs, ancestors, going_price: self.second_way(price) }, options)
    }
}

/// The lowest chunk feerate among the members that are unconfirmed.
pub(super) fn worst_chunk(accepted: &Accepted) -> Option<FeeRate> {
    accepted.members.iter().filter_map(|member| member.chunk_feerate).min_by(|a, b| a.cmp_rate(*b))
}
