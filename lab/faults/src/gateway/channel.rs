//! One channel's transactions, and the translation between its calls and the history.

use bitcoin::hex::DisplayHex;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Tx, Txid};
use ferro_check::gateway::history::{Child, Held, Look, Outcome, Request, Shape};
use ferro_rpc::client::{CallError, Client};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Part;
use super::stage::Stage;

/// The wallet's coins for each channel. A bump from another coin ends no record.
pub(super) const COINS: u32 = 2;
/// The fees that a child can pay. Each can replace those before it.
pub(super) const FEES_SAT: [u64; 8] = [2_000, 3_000, 4_000, 5_000, 6_000, 7_000, 8_000, 9_000];
/// The children that are sent without the parent. Each pays between two of the others.
pub(super) const LONE: [Child; 3] =
    [alone(3_500, Shape::Lone), alone(6_500, Shape::Lone), alone(9_500, Shape::Lone)];
/// The payment that a channel's first package may have to replace.
pub(super) const RIVAL: Child = alone(1_000, Shape::Rival);
/// So many channels are large. Together they are more than a page of a listing, or a request, can hold.
const LARGE_CHANNELS: u32 = 48;
const LARGE_WITNESS_BYTES: usize = 380_000;
/// The children of a large parent pay this many times as much.
const LARGE_FEE_FACTOR: u64 = 100;
/// So far off that no ladder climbs for its deadline.
pub(super) const DEADLINE_HEIGHT: u32 = 100_000;

pub(super) struct Channel {
    pub number: u32,
    pub parent: Tx,
    pub is_large: bool,
    /// Those of `LONE` and `RIVAL` that the run may send.
    singles: Vec<Child>,
    first_coin: u32,
}

const fn alone(fee_sat: u64, shape: Shape) -> Child {
    Child { coin: 0, fee_sat, shape }
}

#[derive(Deserialize)]
struct Page {
    packages: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    kind: String,
    stamp: u64,
    state: String,
    txids: Vec<Txid>,
    children: Option<Vec<Txid>>,
}

impl Channel {
    pub fn new(stage: &Stage, number: u32) -> Self {
        let first_coin = stage.base_coin + number * (COINS + 1);
        let funding = [Utxo::genesis(first_coin + COINS)];
        let parent = TxBuilder::new(funding).fee_sat(0).outputs(2).anchor();
        let is_large = stage.has(Part::LargeRecords) && number < LARGE_CHANNELS;
        let parent =
            if is_large { parent.witness_pad(LARGE_WITNESS_BYTES) } else { parent.version(3) };
        let singles = LONE.into_iter().chain([RIVAL]).filter(|_| stage.has(Part::LoneChildren));
        Self { number, parent: parent.build(), is_large, singles: singles.collect(), first_coin }
    }

    /// Every record of the channel has one of these as its first member.
    pub fn names(&self) -> Vec<Txid> {
        self.singles.iter().map(|it| self.tx(*it).txid()).chain([self.parent.txid()]).collect()
    }

    pub async fn call(&self, gateway: &Client, request: &Request) -> Outcome {
        let hex = |tx: &Tx| tx.bytes().to_lower_hex_string();
        let txid = |name: &Option<Child>| name.map_or(self.parent.txid(), |it| self.tx(it).txid());
        let (method, params) = match request {
            Request::Submit(children) => {
                let is_paired = children[0].shape == Shape::Paired;
                let children: Vec<_> = children.iter().map(|it| hex(&self.tx(*it))).collect();
                match &children[..] {
                    [child] if !is_paired => ("submitpackage", json!([[child]])),
                    [child] => ("submitpackage", json!([[hex(&self.parent), child]])),
                    _ => ("submitladder", json!([[hex(&self.parent)], children, DEADLINE_HEIGHT])),
                }
            }
            Request::Abandon(name) => ("abandonpackage", json!([txid(name)])),
            Request::Status(name) => ("getpackagestatus", json!([txid(name)])),
        };
        outcome(request, gateway.call(method, params).await)
    }

    /// What `node` holds of this channel.
    pub async fn look(&self, node: &Client) -> Look {
        let queries =
            self.names().into_iter().map(|txid| ("listpackages", json!([{"txid": txid}])));
        let pages = node.batch(queries).await.ok()?.into_iter().map(|reply| reply.parse().ok());
        let pages: Vec<Page> = pages.collect::<Option<_>>()?;
        let shape = Shape::Paired;
        let all =
            (0..COINS).flat_map(|coin| FEES_SAT.map(|fee_sat| Child { coin, fee_sat, shape }));
        let all = all.chain(self.singles.iter().copied());
        let all: Vec<(Txid, Child)> = all.map(|child| (self.tx(child).txid(), child)).collect();
        let child = |txid: &Txid| all.iter().find(|it| it.0 == *txid).map(|it| it.1);
        let records =
            pages.into_iter().flat_map(|it| it.packages).filter(|it| it.kind != "abandonment");
        let held = records.map(|Listed { stamp, state, txids, children, .. }| {
            let children = children.unwrap_or(txids).iter().filter_map(child).collect();
            Held { children, stamp, state }
        });
        // What a bump leaves of a record is the parent alone, which the model does not follow.
        Some(held.filter(|held| !held.children.is_empty()).collect())
    }

    fn tx(&self, Child { coin, fee_sat, shape }: Child) -> Tx {
        let contested = match shape {
            Shape::Rival => Utxo::genesis(self.first_coin + COINS),
            _ => Utxo::anchor_of(&self.parent),
        };
        let tx = TxBuilder::new([contested, Utxo::genesis(self.first_coin + coin)]);
        if self.is_large {
            tx.fee_sat(fee_sat * LARGE_FEE_FACTOR)
        } else {
            tx.version(3).fee_sat(fee_sat)
        }
        .build()
    }
}

fn outcome(request: &Request, reply: Result<Value, CallError>) -> Outcome {
    let is_read = matches!(request, Request::Status(_));
    let known = match &reply {
        Ok(result) => match request {
            Request::Status(_) if result["may_be_stale"] == true => Some(Outcome::Unsure),
            Request::Status(None) if result["txids"][1].is_null() => Some(Outcome::Unsure),
            Request::Status(_) => result["stamp"].as_u64().map(Outcome::Found),
            Request::Abandon(_) => result.is_null().then_some(Outcome::Done),
            Request::Submit(_) if result["package_msg"] == "success" => Some(Outcome::Done),
            Request::Submit(_) => {
                result["refusal"]["reason"].as_str().map(|it| Outcome::Refused(it.to_owned()))
            }
        },
        Err(CallError::Rpc(error)) => match error.code {
            -5 if is_read => Some(Outcome::NotFound),
            -20 if !is_read => (error.data.as_ref().and_then(|data| data["copies"].as_u64()))
                .map(|copies| Outcome::InDoubt(copies as usize)),
            // Once one of a ladder's rungs has confirmed, the others are invalid.
            -8 if !is_read && error.message.contains("bad-txns-inputs-missingorspent") => {
                Some(Outcome::Refused(error.message.clone()))
            }
            -28 => Some(Outcome::NotReady),
            _ => None,
        },
        Err(error) => error.node_is_down().then_some(Outcome::Silence),
    };
    known.unwrap_or_else(|| Outcome::Nonsense(format!("{reply:?}")))
}
