//! Which peers are asked for which pieces of one block.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::HeaderId;
use ferro_relay::Direction;
use ferro_wire::blocks::BlockMessage;
use ferro_wire::{LinkId, Moment};

use super::Context;
use super::download::{Download, Stock};
use super::neighbour::{Neighbour, WINDOW};
use super::previews::Known;

/// A block moves on to another peer after this long, if there is one. Nothing is lost by the move,
/// and it defeats a peer that answers just in time.
const TURN: Duration = Duration::from_secs(4);
/// A bulky block of a rival branch is asked of strangers too, if it has fewer other sources than this.
/// One link carries 3.5 MB/s across the world.
pub(super) const RIVAL_SOURCES: usize = 3;
/// The window in which a relay asks a builder for a heavy body that other relays are fetching too. Sending each
/// of them all of a rush of blocks would take the builder's time from rescues.
const SPARING_WINDOW: usize = 10;
/// The requests that a relay which is short of time shares among its sources, and the least window that leaves. It
/// would read eight full windows too slowly, take that for its peers' fault, and fetch all of them again.
const BUSY_WINDOWS: (usize, usize) = (2 * WINDOW, WINDOW / 4);
/// Without a preview the ids may be false and the transactions of any size, so the window is halved until this much has come.
const TRIAL_BYTES: u64 = 128 << 10;
/// Neighbours are told of a heavy body's new pages after this much more of it has come.
const TELLING_BYTES: u64 = 512 << 10;

/// A download, and the peers that are asked for it.
pub(super) struct Fetch {
    pub(super) download: Download,
    /// The pages that peers have, while they lack others. Strangers are not listed.
    pub(super) pages: BTreeMap<LinkId, Vec<u16>>,
    block: HeaderId,
    source: Option<LinkId>,
    turn_ends_at: Moment,
    /// How much had come when neighbours were last told.
    told_bytes: u64,
    /// When the download began, when its ids were here, and when they had been matched.
    pub(super) stages_began: [Moment; 3],
}

/// What decides whom to ask, besides the peers' own state.
pub(super) struct Choice<'a> {
    pub(super) preview: Option<&'a Known>,
    /// Whether even those may have it that do not say so.
    pub(super) is_for_anyone: bool,
    /// Strangers make the sources of a bulky body up to this many.
    pub(super) least: usize,
    /// Whether this node is one.
    pub(super) is_builder: bool,
    pub(super) is_short_of_time: bool,
}

impl Fetch {
    pub(super) fn new(block: HeaderId, now: Moment) -> Self {
        let (download, turn_ends_at) = (Download::NEW, Moment::START);
        Self {
            download,
            pages: BTreeMap::new(),
            block,
            source: None,
            turn_ends_at,
            told_bytes: 0,
            stages_began: [now; 3],
        }
    }

    /// Fills the windows of the peers that are to be asked.
    pub(super) fn ask(
        &mut self,
        neighbours: &mut BTreeMap<LinkId, Neighbour>,
        choice: &Choice<'_>,
        context: &mut Context<'_>,
    ) {
        let (mut able, mut has_company) = (Vec::new(), false);
        let wants_ids = matches!(self.download, Download::Ids(_));
        let widest = self.widest_window(neighbours, choice, context);
        let is_left_to_fellows = self.leave_to_fellows(neighbours, choice, context);
        let preview_at = |link| choice.preview.filter(|known| known.holders.contains(&link));
        for (&link, peer) in neighbours.iter_mut() {
            if !peer.is_usable(context.now) || is_left_to_fellows && !peer.is_builder {
                continue;
            }
            let (is_whole, has_ids) = (
                choice.is_for_anyone || peer.has(self.block, context.chain),
                preview_at(link).is_some(),
            );
            let is_sound = !peer.is_stranger() && peer.strikes == 0;
            has_company |= is_sound && !peer.is_builder && (is_whole || has_ids);
            if is_whole || has_ids && wants_ids {
                able.push((link, peer));
            } else if let Some(pages) = self.pages.get(&link).filter(|_| is_sound) {
                let next = |hash| self.download.next_request(hash, Stock::Pages(pages));
                peer.fill_window(link, widest, self.block, next, context);
            }
        }
        let spares_builders = has_company && self.download.is_heavy() && !choice.is_builder;
        let is_on_trial = choice.preview.is_none() && self.download.received_bytes() < TRIAL_BYTES;
        let window = if is_on_trial { WINDOW / 2 } else { WINDOW };
        let mut sources = self.choose_sources(able, choice, context.now);
        sources.sort_by_key(|(_, peer)| spares_builders && peer.is_builder);
        for (link, peer) in sources {
            let signed = preview_at(link).filter(|_| wants_ids);
            let stock = signed
                .map_or(Stock::Whole { is_first: self.source == Some(link) }, |known| {
                    Stock::SignedIds(&known.preview.batches)
                });
            let window = if spares_builders && peer.is_builder { SPARING_WINDOW } else { window };
            peer.fill_window(
                link,
                window.min(widest),
                self.block,
                |hash| self.download.next_request(hash, stock),
                context,
            );
        }
    }

    fn widest_window(
        &self,
        neighbours: &BTreeMap<LinkId, Neighbour>,
        choice: &Choice<'_>,
        context: &Context<'_>,
    ) -> usize {
        if !choice.is_short_of_time || !self.download.is_bulky() {
            return WINDOW;
        }
        let is_source = |(link, peer): &(&LinkId, &Neighbour)| {
            !peer.is_stranger()
                && peer.strikes == 0
                && (peer.has(self.block, context.chain) || self.pages.contains_key(link))
        };
        let sources = neighbours.iter().filter(is_source).count();
        (BUSY_WINDOWS.0 / sources.max(1)).clamp(BUSY_WINDOWS.1, WINDOW)
    }

    /// Whether this is a builder, and enough others have the block. It then asks no relay, which may be on a crowded
    /// host, and waits for none. After a cut, a relay's link may well be the first to come back.
    fn leave_to_fellows(
        &mut self,
        neighbours: &mut BTreeMap<LinkId, Neighbour>,
        choice: &Choice<'_>,
        context: &Context<'_>,
    ) -> bool {
        let is_able = |peer: &&Neighbour| {
            peer.is_builder
                && peer.strikes == 0
                && peer.is_usable(context.now)
                && peer.has(self.block, context.chain)
        };
        if !choice.is_builder || neighbours.values().filter(is_able).count() < RIVAL_SOURCES {
            return false;
        }
        let relays = neighbours.values_mut().filter(|peer| !peer.is_builder);
        for ask in relays.flat_map(|peer| &mut peer.asked) {
            if ask.block == Some(self.block) && !std::mem::replace(&mut ask.is_overdue, true) {
                self.download.release(&ask.request);
            }
        }
        true
    }

    /// Tells those that would ask us, and that lack the block, which pages of a heavy body we have.
    pub(super) fn offer_pages(
        &mut self,
        neighbours: &BTreeMap<LinkId, Neighbour>,
        context: &mut Context<'_>,
    ) {
        let received_bytes = self.download.received_bytes();
        if !self.download.is_heavy() || received_bytes.abs_diff(self.told_bytes) < TELLING_BYTES {
            return;
        }
        self.told_bytes = received_bytes;
        let message =
            BlockMessage::Pages(context.chain.tree()[self.block].hash(), self.download.stock());
        for (link, peer) in neighbours {
            if peer.direction == Direction::Inbound && !peer.is_past(self.block, context.chain) {
                context.outbox.send(*link, message.clone());
            }
        }
    }

    /// Of the peers that could serve all that is wanted, those to ask now, in order.
    ///
    /// That is one peer, so that only a withholder who is chosen can delay the block. But a body
    /// that is mostly new would be held to one window for each round trip, so then our other
    /// outbound peers, and builders, take what the first has no room for. Strangers are asked last,
    /// so one that stalls holds up its own pieces once.
    fn choose_sources<'a>(
        &mut self,
        mut able: Vec<(LinkId, &'a mut Neighbour)>,
        choice: &Choice<'_>,
        now: Moment,
    ) -> Vec<(LinkId, &'a mut Neighbour)> {
        let is_turn_over = now >= self.turn_ends_at;
        able.sort_by_key(|(link, peer)| {
            let is_second_choice = (self.source == Some(*link)) == is_turn_over;
            let is_unlike = peer.is_builder != choice.is_builder;
            (is_second_choice, peer.is_stranger(), peer.strikes, is_unlike, peer.asked.len())
        });
        let Some(&(source, _)) = able.first() else { return able };
        if self.source.replace(source) != Some(source) || is_turn_over {
            self.turn_ends_at = now + TURN;
        }
        let is_shared = self.download.is_bulky();
        able.retain(|(link, peer)| *link == source || (is_shared && peer.strikes == 0));
        let is_spare =
            |(link, peer): &(LinkId, &mut Neighbour)| *link != source && peer.is_stranger();
        // Those that are at work keep their places.
        able.sort_by_key(|source| is_spare(source).then_some(Reverse(source.1.asked.len())));
        able.truncate(able.iter().filter(|source| !is_spare(source)).count().max(choice.least));
        able
    }
}
