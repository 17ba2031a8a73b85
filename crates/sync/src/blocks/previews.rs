//! The signed short ids of the latest blocks, which travel ahead of the blocks themselves.
//!
//! A relay passes them on as soon as they match their hashes. So all nodes search their pools at about the same
//! time, and only the transactions that they lack go hop by hop.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BlockHash, Chain, HeaderId};
use ferro_wire::blocks::{BatchHash, IDS_PER_BATCH, Preview, ShortId};
use ferro_wire::{LinkId, Moment};

use super::{Blocks, Context, Misbehaviour};

/// A rush of blocks fits. A builder that signs more only makes blocks travel without previews.
const MAX_PREVIEWS: usize = 16;
/// Seven full blocks, in under 8 MiB. The newest is kept whatever its size.
const MAX_IDS: u32 = 1_300_000;
/// A new preview takes the place of those that are this old.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// Oldest first.
#[derive(Default)]
pub(super) struct Previews(VecDeque<Known>);

pub(super) struct Known {
    pub(super) preview: Arc<Preview>,
    /// Present once all are here, and match their hashes.
    ids: Option<Arc<[ShortId]>>,
    /// The peers that can serve them.
    pub(super) holders: BTreeSet<LinkId>,
    /// The peers that have the preview.
    pub(super) told: BTreeSet<LinkId>,
    origin: Origin,
    added_at: Moment,
}

#[derive(PartialEq, Eq)]
enum Origin {
    /// Nobody may see it before the block is announced.
    Own,
    Peer,
    /// The block has proved a list of its ids false, which may be this one.
    Doubted,
}

impl Previews {
    pub(super) fn of(&self, block: BlockHash) -> Option<&Known> {
        self.0.iter().find(|known| known.preview.outline.hash() == block)
    }

    pub(super) fn of_mut(&mut self, block: BlockHash) -> Option<&mut Known> {
        self.0.iter_mut().find(|known| known.preview.outline.hash() == block)
    }

    /// The blocks, better than all that we have, whose ids a peer can serve.
    pub(super) fn coming(&self, chain: &Chain) -> impl Iterator<Item = HeaderId> {
        let (tree, offered) =
            (chain.tree(), self.0.iter().filter(|known| !known.holders.is_empty()));
        let blocks = offered.filter_map(|known| tree.find(&known.preview.outline.hash()));
        blocks.filter(move |id| {
            tree[*id].height() > tree[chain.best_block()].height() && chain.can_reach(*id)
        })
    }

    /// Those that may be passed on while `announced` is our tip, with their blocks.
    pub(super) fn servable(
        &self,
        chain: &Chain,
        announced: HeaderId,
    ) -> impl Iterator<Item = (HeaderId, &Known)> {
        self.0.iter().filter(|known| known.ids.is_some()).filter_map(move |known| {
            let id = chain.tree().find(&known.preview.outline.hash())?;
            let is_ahead = known.origin == Origin::Peer
                && !chain.tree()[id].is_invalid()
                && chain.tree()[id].height() > chain.tree()[announced].height();
            (is_ahead || chain.tree().leads_to(id, announced)).then_some((id, known))
        })
    }

    /// A batch of a block's ids, if we have one with this hash.
    pub(super) fn batch(
        &self,
        block: BlockHash,
        batch: u16,
        hash: BatchHash,
    ) -> Option<Vec<ShortId>> {
        let known = self
            .of(block)
            .filter(|known| known.preview.batches.get(usize::from(batch)) == Some(&hash))?;
        Some(known.ids.as_ref()?.chunks(IDS_PER_BATCH as usize).nth(batch.into())?.to_vec())
    }

    /// Takes a list that has been fetched, and says whether that makes a preview servable.
    pub(super) fn complete(&mut self, block: BlockHash, ids: &Arc<[ShortId]>) -> bool {
        let lacking =
            self.of_mut(block).filter(|known| known.ids.is_none() && known.origin == Origin::Peer);
        let matching = lacking.filter(|known| known.preview.batches == BatchHash::of_each(ids));
        matching.map(|known| known.ids = Some(ids.clone())).is_some()
    }

    pub(super) fn disbelieve(&mut self, block: BlockHash) {
        if let Some(known) = self.of_mut(block) {
            (known.origin, known.ids) = (Origin::Doubted, None);
            known.holders.clear();
        }
    }

    pub(super) fn forget_link(&mut self, link: LinkId) {
        for known in &mut self.0 {
            known.holders.remove(&link);
            known.told.remove(&link);
        }
    }

    fn add(&mut self, preview: Arc<Preview>, own_ids: Option<Arc<[ShortId]>>, now: Moment) {
        self.0.retain(|known| now < known.added_at + KEPT_FOR);
        let count = |preview: &Preview| preview.outline.tx_count();
        let room = MAX_IDS.saturating_sub(count(&preview));
        while self.0.len() >= MAX_PREVIEWS
            || self.0.iter().map(|known| count(&known.preview)).sum::<u32>() > room
        {
            self.0.pop_front();
        }
        let origin = if own_ids.is_some() { Origin::Own } else { Origin::Peer };
        let (holders, told) = Default::default();
        self.0.push_back(Known { preview, ids: own_ids, holders, told, origin, added_at: now });
    }
}

impl Blocks {
    /// Takes the preview of a block that this builder has made, to be sent when that is announced.
    pub fn add_own_preview(&mut self, preview: Preview, ids: Arc<[ShortId]>, now: Moment) {
        self.previews.add(Arc::new(preview), Some(ids), now);
    }

    pub(super) fn handle_preview(
        &mut self,
        link: LinkId,
        preview: Arc<Preview>,
        context: &mut Context<'_>,
    ) -> Result<(), Misbehaviour> {
        let (header, tree) = (preview.outline.header(), context.chain.tree());
        if self.previews.of(header.hash()).is_none() {
            // Only news costs a signature's check, or takes the place of another preview. The hash does not
            // cover the signer, so any builder could otherwise speak for this block.
            let best = tree[context.chain.best_block()].height();
            let is_next = tree.find(&header.parent()).is_some_and(|id| tree[id].height() >= best);
            let known = tree.find(&header.hash()).map(|id| &tree[id]);
            if !is_next || known.is_some_and(|known| known.is_invalid() || known.header() != header)
            {
                return Ok(());
            }
            if !preview.is_signed_by(header.builder(), context.chain.params()) {
                return Err(Misbehaviour("forged block"));
            }
            if known.is_none() {
                context.chain.add_header(header)?;
                self.wait.note_header(context.now);
            }
            self.previews.add(preview.clone(), None, context.now);
        }
        let id = context.chain.tree().find(&header.hash());
        let Some((id, known)) = id.zip(self.previews.of_mut(header.hash())) else { return Ok(()) };
        known.told.insert(link);
        if known.origin == Origin::Peer && known.preview.batches == preview.batches {
            known.holders.insert(link);
            let outline = known.preview.outline.clone();
            self.choose_downloads(context.chain, context.now);
            self.handle_outline(id, outline, context);
        }
        Ok(())
    }
}
