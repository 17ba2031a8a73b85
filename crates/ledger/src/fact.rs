//! One call or one firing.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ferro_chain::{OutPoint, Tx, Txid};

use crate::part::Part;

/// A fact's place among all those of its node or group. It never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(pub u64);

/// Who has made a call. One account's calls neither repeat nor supersede another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account(pub u32);

/// Something that has happened, and that nothing later makes untrue. Facts are ordered by their stamps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fact {
    /// When.
    pub stamp: Stamp,
    /// What. Only an earlier release gives two facts one stamp, and then this orders them.
    pub what: What,
}

/// The kinds of fact.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum What {
    /// A submission or an arming.
    Save(Save),
    /// The time has come for the arming that has this stamp.
    Fire(Stamp),
    /// Ends the parts that have this transaction.
    Abandon(Txid),
    /// Ends the armings of this channel that have yet to fire.
    Disarm(OutPoint),
}

/// Transactions that are to be offered until they confirm.
#[derive(Clone, Debug)]
pub struct Save {
    /// Who has asked.
    pub account: Account,
    /// For what.
    pub whole: Part,
    /// How.
    pub origin: Origin,
    /// Its ancestors that were unconfirmed. Like `values_sat`, they do not tell two facts apart.
    pub ancestors: Vec<Tx>,
    /// What the coins that it spends are worth, as far as its judge knew. So no rule need ask a chain.
    pub values_sat: BTreeMap<OutPoint, u64>,
}

/// How a [`Save`] came about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A pool has judged it. Only such a one ends others.
    Submission,
    /// It sleeps until it fires.
    Arming(Arming),
    /// An earlier release has stored it as what was left of a call.
    Remainder,
}

/// What an armed call waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arming {
    /// The parents that were missing.
    pub awaited: BTreeSet<Txid>,
    /// The channel that it names.
    pub funding: Option<OutPoint>,
}

/// Facts that share one of these are *kin*. No other bears on a call directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Tx(Txid),
    Coin(OutPoint),
    Channel(OutPoint),
    Arming(Stamp),
}

impl Fact {
    /// What it saves, if anything.
    pub fn save(&self) -> Option<&Save> {
        if let What::Save(save) = &self.what { Some(save) } else { None }
    }

    pub(crate) fn is_removal(&self) -> bool {
        matches!(self.what, What::Abandon(_) | What::Disarm(_))
    }

    pub(crate) fn subjects(&self) -> Vec<Subject> {
        match &self.what {
            What::Save(save) => {
                let txids = save.whole.txs().map(|tx| Subject::Tx(tx.txid()));
                let coins = save.whole.txs().flat_map(Tx::outpoints).map(Subject::Coin);
                let arming = save.arming().map(|_| Subject::Arming(self.stamp));
                let channel = save.arming().and_then(|it| it.funding).map(Subject::Channel);
                txids.chain(coins).chain(arming).chain(channel).collect()
            }
            What::Fire(armed_at) => vec![Subject::Arming(*armed_at)],
            What::Abandon(txid) => vec![Subject::Tx(*txid)],
            What::Disarm(funding) => vec![Subject::Channel(*funding)],
        }
    }
}

impl fmt::Display for Fact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ", self.stamp.0)?;
        match &self.what {
            What::Save(save) => {
                let verb = match save.origin {
                    Origin::Submission => "submit",
                    Origin::Arming(_) => "arm",
                    Origin::Remainder => "keep",
                };
                f.write_str(verb)?;
                save.whole.txs().try_for_each(|tx| write!(f, " {:.6}", tx.txid()))
            }
            What::Fire(armed_at) => write!(f, "fire {}", armed_at.0),
            What::Abandon(txid) => write!(f, "abandon {txid:.6}"),
            What::Disarm(funding) => write!(f, "disarm {:.6}:{}", funding.txid, funding.vout),
        }
    }
}

impl Save {
    /// Present if it was armed.
    pub fn arming(&self) -> Option<&Arming> {
        if let Origin::Arming(arming) = &self.origin { Some(arming) } else { None }
    }

    pub(crate) fn with_ancestors(&self) -> impl Iterator<Item = &Tx> {
        self.whole.txs().chain(&self.ancestors)
    }

    pub(crate) fn value_sat(&self, coin: &OutPoint) -> Option<u64> {
        match self.with_ancestors().find(|tx| tx.txid() == coin.txid) {
            Some(parent) => Some(parent.output(coin.vout)?.value_sat),
            None => self.values_sat.get(coin).copied(),
        }
    }
}

impl Ord for Save {
    fn cmp(&self, other: &Self) -> Ordering {
        (&self.origin, self.account, &self.whole).cmp(&(&other.origin, other.account, &other.whole))
    }
}

impl PartialOrd for Save {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Save {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Save {}
