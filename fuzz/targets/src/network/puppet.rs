//! What the fuzzer says on a link: anything at all, or nearly the right answer.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Block, BlockDraft, BlockHash, BuilderKey, ChainView, Script, Tip, Tx};
use ferro_pool::{MAX_VACANCIES, Reason, Refusal};
use ferro_wire::blocks::{BlockMessage, BlockRequest, BlockResponse};
use ferro_wire::courier::{Answer, CourierMessage, MAX_BATCH_TXS, ParcelId, Priority, Question};
use ferro_wire::gossip::{
    GossipMessage, Magnitude, Offer, PageEnd, PageStart, Salt, Scope, ShortId, Sketch,
};
use ferro_wire::peers::{GoodbyeReason, Hello, PeerMessage};
use ferro_wire::{Message, Purpose, VERSION};

use super::World;
use super::host::{PUPPET_BUILDER, contact, secret};
use crate::choices::Choices;

pub(super) const SALT: Salt = Salt(0x9e37_79b9_7f4a_7c15);

impl World {
    pub(super) fn connect_stranger(&mut self, index: usize, choices: &mut Choices) {
        let end = self.accept(index, contact(PUPPET_BUILDER + choices.below(16)), None);
        let purpose = if choices.flag() { Purpose::Courier } else { Purpose::Gossip };
        self.inject(end, &hello(purpose, choices.flag()), choices);
    }

    /// A stranger brings enough payments to be invited, and invites the node in turn.
    pub(super) fn connect_eager_stranger(&mut self, index: usize, choices: &mut Choices) {
        let end = self.accept(index, contact(PUPPET_BUILDER + choices.below(16)), None);
        let first_coin = self.calls_made as u32 * 256 + u32::from(choices.byte());
        let gossip = [GossipMessage::Open(SALT), GossipMessage::Invite(Magnitude::MAX)];
        let gossip = gossip.into_iter().chain(earn_invitation(first_coin)).map(Message::from);
        for message in [hello(Purpose::Gossip, true)].into_iter().chain(gossip) {
            self.inject(end, &message, &mut Choices(&[]));
        }
    }

    /// Says something unasked, on any link.
    pub(super) fn speak(&mut self, choices: &mut Choices) {
        let Some(end) = self.pick_link(choices, |_| true) else { return };
        let message = match choices.below(8) {
            0 => peer_message(choices),
            1 | 2 => self.block_message(choices).into(),
            3 => self.courier_message(choices).into(),
            _ => self.gossip_message(end.host, choices).into(),
        };
        let copies = if choices.byte() == u8::MAX { 40 } else { 1 };
        (0..copies).for_each(|_| self.inject(end, &message, choices));
    }

    /// Answers the oldest things that a node has said to the fuzzer on one link.
    pub(super) fn answer(&mut self, choices: &mut Choices) {
        let Some(end) = self.pick_link(choices, |link| !link.said.is_empty()) else { return };
        for _ in 0..=choices.below(12) {
            let said = self.links.get_mut(&end).and_then(|link| link.said.pop_front());
            if let Some(answer) = said.and_then(|said| self.answer_to(said, choices)) {
                self.inject(end, &answer, choices);
            }
        }
    }

    /// The third builder signs a few blocks, valid or not, and announces the last.
    pub(super) fn forge_block(&mut self, choices: &mut Choices) {
        let chain = self.hosts[0].node.chain();
        let key = BuilderKey::new(&secret(PUPPET_BUILDER), chain.params()).expect("a builder");
        let height = chain.tip().height.saturating_sub(choices.below(6) as u32);
        let entry = &chain.tree()[chain.active_at(height).expect("it is under the tip")];
        let mut parent = Tip { hash: entry.hash(), height, median_time: entry.median_time() };
        for _ in 0..=choices.below(5) {
            let draft = BlockDraft {
                parent,
                unix_ms: self.clock.unix_ms + u64::from(choices.number() as u32 % 10_000) * 1_000,
                txs: choices.list(3, |choices| self.wallet.package(choices)).concat(),
                fee_sat: u64::from(choices.byte() / 250) << 40,
                payout: Script::faucet(),
                extra_nonce: self.blocks.len() as u64,
            };
            let Ok(block) = draft.assemble(&key) else { return };
            let median_time = block.header().header().time;
            parent = Tip { hash: block.hash(), height: parent.height + 1, median_time };
            self.blocks.push(Arc::new(block));
        }
        if let Some(end) = self.pick_link(choices, |_| true) {
            let header = Box::new(self.blocks[self.blocks.len() - 1].header().clone());
            let tip = BlockMessage::Tip { header, pruned_height: 0, is_caught_up: true };
            self.inject(end, &tip.into(), choices);
        }
    }

    pub(super) fn answer_to(&mut self, said: Message, choices: &mut Choices) -> Option<Message> {
        Some(match said {
            Message::Peer(PeerMessage::Hello(theirs)) => hello(theirs.purpose, false),
            Message::Peer(PeerMessage::Ping(nonce)) => PeerMessage::Pong(nonce).into(),
            Message::Peer(PeerMessage::WantContacts) => contacts(choices),
            Message::Block(tip @ BlockMessage::Tip { .. }) => tip.into(),
            Message::Block(BlockMessage::Request(request)) => {
                let response = self.serve(&request).unwrap_or(BlockResponse::Unavailable);
                BlockMessage::Response(response).into()
            }
            Message::Courier(CourierMessage::Offer(id, _)) => {
                CourierMessage::Receipt(id, self.receipt(choices)).into()
            }
            Message::Courier(CourierMessage::Batch(offers) | CourierMessage::Herd(offers)) => {
                CourierMessage::Held(offers.iter().map(|(id, _)| *id).collect()).into()
            }
            Message::Gossip(said) => self.answer_gossip(said, choices)?.into(),
            said => self.answer_upkeep(&said, choices)?,
        })
    }

    fn answer_gossip(
        &mut self,
        said: GossipMessage,
        choices: &mut Choices,
    ) -> Option<GossipMessage> {
        let mut deliver = |id: &ShortId, choices: &mut Choices| {
            let named = self.wallet.txs.iter().find(|tx| SALT.short_id(tx) == *id).cloned();
            let others = if choices.flag() { self.wallet.package(choices) } else { Vec::new() };
            others
                .into_iter()
                .filter(|tx| Some(tx) != named.as_ref())
                .take(63)
                .chain(named.clone())
                .collect()
        };
        Some(match said {
            GossipMessage::Open(_) => GossipMessage::Open(SALT),
            GossipMessage::Fetch { ids, .. } => {
                GossipMessage::Deliver(ids.iter().map(|id| deliver(id, choices)).collect())
            }
            GossipMessage::Complete { id, .. } => {
                GossipMessage::Deliver(vec![deliver(&id, choices)])
            }
            GossipMessage::SyncPool { .. } => self.page(choices),
            GossipMessage::Invite(_) => self.eager(choices),
            GossipMessage::Announce { offers, .. } | GossipMessage::Page { offers, .. } => {
                let ids: Vec<ShortId> = offers.iter().map(|offer| offer.id).collect();
                match (choices.below(4), ids.first()) {
                    (0, Some(&id)) => complete(id, choices),
                    (kind, _) => GossipMessage::Fetch { whole_chunks: kind == 1, ids },
                }
            }
            _ => return None,
        })
    }

    fn serve(&self, request: &BlockRequest) -> Option<BlockResponse> {
        let find = |hash: &BlockHash| self.blocks[1..].iter().find(|block| block.hash() == *hash);
        Some(match request {
            BlockRequest::Headers { locator, target } => {
                let back =
                    std::iter::successors(find(target), |block| find(&block.header().parent()));
                let new = back.take_while(|block| !locator.contains(&block.hash()));
                let headers: Vec<_> = new.map(|block| block.header().clone()).collect();
                BlockResponse::Headers(headers.into_iter().rev().collect())
            }
            BlockRequest::Outline(hash) => BlockResponse::Outline(find(hash)?.outline().clone()),
            BlockRequest::ShortIds { block, .. } | BlockRequest::SignedIds { block, .. } => {
                let txs = find(block)?.txs().iter();
                BlockResponse::ShortIds(
                    txs.map(|tx| ferro_wire::blocks::ShortId::new(block, tx)).collect(),
                )
            }
            BlockRequest::Transactions { block, positions } => {
                let txs = find(block)?.txs();
                let asked = positions.iter().filter_map(|at| txs.get(*at as usize).cloned());
                BlockResponse::Transactions(asked.collect())
            }
        })
    }

    pub(super) fn block_message(&self, choices: &mut Choices) -> BlockMessage {
        let pick = |choices: &mut Choices| -> &Block {
            choices.pick(&self.blocks).expect("there is genesis")
        };
        let (block, kind) = (pick(choices), choices.below(10));
        let request = match kind / 2 {
            0 => {
                let header = Box::new(block.header().clone());
                let pruned_height = choices.number() as u32;
                return BlockMessage::Tip { header, pruned_height, is_caught_up: kind == 0 };
            }
            1 => {
                let locator = choices.list(4, |choices| pick(choices).hash());
                BlockRequest::Headers { locator, target: block.hash() }
            }
            2 => BlockRequest::Outline(block.hash()),
            3 => BlockRequest::ShortIds { block: block.hash(), batch: choices.number() as u16 },
            _ => {
                let mut positions = choices.list(6, |choices| choices.number() as u32 % (1 << 22));
                positions.sort_unstable();
                positions.dedup();
                BlockRequest::Transactions { block: block.hash(), positions }
            }
        };
        match kind % 2 {
            0 => BlockMessage::Request(request),
            _ => BlockMessage::Response(self.serve(&request).unwrap_or(BlockResponse::Unavailable)),
        }
    }

    pub(super) fn gossip_message(&mut self, host: usize, choices: &mut Choices) -> GossipMessage {
        let ids = |txs: Vec<Tx>| txs.iter().map(|tx| SALT.short_id(tx)).collect::<Vec<_>>();
        let mut package =
            |choices: &mut Choices| self.wallet.package(choices).into_iter().take(64).collect();
        let kind = choices.byte();
        let kind = match kind {
            ..224 => kind % 14,
            224..244 | 252.. => 14 + kind % 4,
            _ => 18 + kind % 2,
        };
        match kind {
            0 => GossipMessage::Open(Salt(choices.number())),
            1 => GossipMessage::Floor { sat_per_kvb: choices.number() },
            2 => GossipMessage::Route { hops: choices.byte(), millis: choices.number() as u16 },
            3 => GossipMessage::Deliver(choices.list(3, package)),
            4..7 => GossipMessage::Push(vec![package(choices)]),
            7 => {
                let ids = ids(self.wallet.old(choices));
                GossipMessage::Fetch { whole_chunks: choices.flag(), ids }
            }
            8 => {
                let id = ids(self.wallet.old(choices)).pop();
                complete(id.unwrap_or(ShortId { prefix: 0, tag: 0 }), choices)
            }
            9 => {
                let start = [PageStart::Next, PageStart::Top, PageStart::Peek];
                let start = start[choices.number() as usize % start.len()];
                let height = self.hosts[host].node.chain().tip().height;
                let [top, bottom] = [choices.byte(), choices.byte()].map(Magnitude);
                let ranges = choices.list(8, |choices| {
                    (Magnitude(choices.byte()), choices.list(8, Choices::number))
                });
                let sketch = Sketch { top, bottom, ranges };
                GossipMessage::SyncPool { start, limit: choices.number() as u16, height, sketch }
            }
            10 => self.page(choices),
            12 => GossipMessage::Undone { tip: choices.number() },
            13 => {
                let txs = self.wallet.old(choices);
                let coins = txs.iter().flat_map(Tx::outpoints).take(MAX_VACANCIES);
                GossipMessage::Vacant(coins.collect())
            }
            14 => GossipMessage::Invite(Magnitude(choices.byte())),
            15 => self.eager(choices),
            18 => GossipMessage::Invite(Magnitude(0)),
            19 => {
                GossipMessage::Announce { again: true, is_fed: false, offers: self.offers(choices) }
            }
            _ => {
                let marks = choices.byte();
                let (again, is_fed) = (marks & 1 == 1, marks % 8 == 2);
                GossipMessage::Announce { again, is_fed, offers: self.offers(choices) }
            }
        }
    }

    fn eager(&mut self, choices: &mut Choices) -> GossipMessage {
        GossipMessage::Push(
            choices.list(4, |choices| self.wallet.package(choices).into_iter().take(64).collect()),
        )
    }

    fn page(&mut self, choices: &mut Choices) -> GossipMessage {
        let more = PageEnd::More(Magnitude(choices.byte()));
        let end = [PageEnd::Last, more, PageEnd::OtherTip][choices.below(3)];
        GossipMessage::Page { end, offers: self.offers(choices) }
    }

    /// Real transactions, and now and then a flood of ids that name nothing.
    pub(super) fn offers(&mut self, choices: &mut Choices) -> Vec<Offer> {
        let (feerate, size) = (Magnitude(!choices.byte()), Magnitude(choices.byte()));
        let mut ids: Vec<_> =
            self.wallet.package(choices).iter().map(|tx| SALT.short_id(tx)).collect();
        if choices.byte() == u8::MAX {
            let start = u32::from(choices.byte()) << 12;
            ids.extend((start..start + 1_900).map(|prefix| ShortId { prefix, tag: 0 }));
        }
        ids.into_iter().map(|id| Offer { feerate, size, id }).collect()
    }

    pub(super) fn courier_message(&mut self, choices: &mut Choices) -> CourierMessage {
        let id = ParcelId { priority: Priority(choices.number() as u32), serial: choices.number() };
        let kind = choices.byte();
        match if kind < 224 { kind % 8 } else { 8 + kind % 2 } {
            8 => CourierMessage::SlowDown(Duration::from_millis(choices.number())),
            9 => CourierMessage::Paused(Duration::from_millis(choices.number())),
            0 if kind >= 192 => CourierMessage::Vouch(choices.number()),
            0 if choices.flag() => CourierMessage::Hint(id),
            0 => CourierMessage::Notice(id),
            1 if kind >= 192 => CourierMessage::Held(vec![id; 2]),
            1 => CourierMessage::Receipt(id, self.receipt(choices)),
            2 | 3 => {
                CourierMessage::Check(Vec::from_iter(Question::new(id, &self.wallet.old(choices))))
            }
            7 if kind >= 128 => {
                let mut offer = || {
                    let txs = self.wallet.package(choices).into_iter().take(MAX_BATCH_TXS / 2);
                    (id, txs.collect())
                };
                let offers = vec![offer(), offer()];
                if kind < 192 {
                    CourierMessage::Batch(offers)
                } else {
                    CourierMessage::Herd(offers)
                }
            }
            _ => CourierMessage::Offer(id, self.wallet.package(choices).into()),
        }
    }

    fn receipt(&self, choices: &mut Choices) -> Answer {
        match (choices.below(6), Reason::from_code(choices.byte() % 64)) {
            (0, _) => Answer::Holding,
            (1 | 2, _) | (_, None) => Answer::Later,
            (_, Some(reason)) => Answer::Refused(Box::new(Refusal {
                conflicts: self.wallet.old(choices).iter().map(Tx::txid).collect(),
                shortfall_sat: Some(choices.number()),
                ..Refusal::new(reason, "")
            })),
        }
    }
}

/// Pushes of enough new payments that their sender is invited to relay eagerly.
pub(super) fn earn_invitation(batch: u32) -> impl Iterator<Item = GossipMessage> {
    (0..40).map(move |nth| {
        let tx = TxBuilder::new([Utxo::genesis((1 << 30) + batch * 40 + nth)]).fee_sat(500).build();
        GossipMessage::Push(vec![[tx].into_iter().collect()])
    })
}

pub(super) fn peer_message(choices: &mut Choices) -> Message {
    let goodbyes = [GoodbyeReason::Busy, GoodbyeReason::Duplicate, GoodbyeReason::Refused];
    match choices.below(6) {
        0 => hello(Purpose::Gossip, choices.flag()),
        1 => PeerMessage::Goodbye(goodbyes[choices.below(3)]).into(),
        2 => PeerMessage::Ping(choices.number() as u32).into(),
        3 => PeerMessage::Pong(choices.number() as u32).into(),
        4 => PeerMessage::WantContacts.into(),
        _ => contacts(choices),
    }
}

pub(super) fn hello(purpose: Purpose, insists: bool) -> Message {
    PeerMessage::Hello(Hello {
        version: VERSION,
        features: Default::default(),
        network: 0,
        purpose,
        listen_port: 1,
        insists,
    })
    .into()
}

fn contacts(choices: &mut Choices) -> Message {
    PeerMessage::Contacts(choices.list(25, |choices| contact(choices.below(200)))).into()
}

fn complete(id: ShortId, choices: &mut Choices) -> GossipMessage {
    let scope = if choices.flag() { Scope::Cluster } else { Scope::Ancestors };
    GossipMessage::Complete { id, scope, have: choices.list(3, Choices::number) }
}
