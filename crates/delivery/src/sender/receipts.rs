//! What wallets are told of the builders' answers.

use std::time::Duration;

use ferro_chain::Txid;
use ferro_pool::Refusal;
use ferro_relay::childless;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::{BuilderSet, ParcelId};
use ferro_wire::{Moment, NodeId};

use super::Sender;
use crate::parcel::Parcel;
use crate::vouching::LIFE;

/// What the builders have said about one parcel. The rest have not answered, or cannot be reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    /// How many hold it.
    pub holding: usize,
    /// Those that have lately refused it, with their reasons.
    pub refusing: Vec<(NodeId, Refusal)>,
}

/// A builder's last answer about a parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuilderRefusal {
    /// Who gave it.
    pub builder: NodeId,
    /// Why it refused.
    pub refusal: Refusal,
    /// How long ago.
    pub age: Duration,
}

/// A receipt that the package's owner will want to hear of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct News {
    /// The parcel.
    pub id: ParcelId,
    /// One of its childless transactions.
    pub txid: Txid,
    /// A builder that newly refuses it, and why. `None` means that 95% of them now hold it.
    pub refusal: Option<(NodeId, Refusal)>,
}

impl Sender {
    /// The news of a parcel's delivery, if the receipts bear that out.
    pub fn delivery(&self, id: ParcelId, now: Moment) -> Option<News> {
        let parcel = self.parcels.get(&id).filter(|parcel| self.is_delivered(parcel, now))?;
        Some(News { id, txid: childless(&parcel.contents.txs)[0], refusal: None })
    }

    /// What the builders have said about a parcel, as far as that still counts.
    pub fn receipts(&self, id: ParcelId, now: Moment) -> Receipts {
        self.receipts_of(self.builders.others, id, now)
    }

    /// The same for some of the builders.
    pub(super) fn receipts_of(&self, builders: BuilderSet, id: ParcelId, now: Moment) -> Receipts {
        let Some(parcel) = self.parcels.get(&id) else { return Receipts::default() };
        let [counting, _] = parcel.answered(builders, &self.vouchings, now);
        let kept_out = !self.builders.taking(parcel.priority, now);
        let refusing = parcel.answers.refusals.current().filter(|it| {
            let is_borne_out = it.is_for_floor() && kept_out & bit_of(it.builder) != 0;
            counting & bit_of(it.builder) != 0 && (now - it.at <= LIFE || is_borne_out)
        });
        Receipts {
            holding: (counting & parcel.answers.holding).count_ones() as usize,
            refusing: refusing.map(|it| (self.id_of(it.builder), it.refusal())).collect(),
        }
    }

    /// The builders whose last answer about a parcel was a refusal, however long ago.
    pub fn refusals(&self, id: ParcelId, now: Moment) -> Vec<BuilderRefusal> {
        let answers = self.parcels.get(&id).into_iter().map(|parcel| &parcel.answers);
        let shown = answers.flat_map(|answers| answers.refusals.all()).map(|it| BuilderRefusal {
            builder: self.id_of(it.builder),
            refusal: it.refusal(),
            age: now - it.at,
        });
        shown.collect()
    }

    /// How many of the best `count` packages are held by fewer than half of the builders, however those are reached.
    pub fn poorly_held(&self, count: usize, now: Moment) -> usize {
        let best = self
            .parcels
            .values()
            .filter(|parcel| parcel.is_package && !parcel.is_confirmed)
            .take(count);
        let all = self.builders.others;
        best.filter(|parcel| 2 * self.holding(parcel, all, now) < all.count_ones()).count()
    }

    /// Tells a parcel's wallet if it has become delivered.
    pub(super) fn review_delivery(&mut self, id: ParcelId, now: Moment) {
        let parcel = &self.parcels[&id];
        if parcel.is_told != self.is_delivered(parcel, now) {
            self.news.extend(self.delivery(id, now));
            self.parcels.entry(id).and_modify(|parcel| parcel.is_told = !parcel.is_told);
        }
    }

    pub(super) fn id_of(&self, builder: u16) -> NodeId {
        self.builders.ids[usize::from(builder)]
    }

    fn is_delivered(&self, parcel: &Parcel, now: Moment) -> bool {
        let all = if self.courier.reach == 0 { self.builders.others } else { self.courier.reach };
        let enough = (all.count_ones() * 95).div_ceil(100);
        (parcel.answers.holding & all).count_ones() >= enough
            && self.holding(parcel, all, now) >= enough
    }

    fn holding(&self, parcel: &Parcel, among: BuilderSet, now: Moment) -> u32 {
        parcel.answered(parcel.answers.holding & among, &self.vouchings, now)[0].count_ones()
    }
}
