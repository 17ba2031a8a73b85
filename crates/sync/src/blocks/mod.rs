//! Spreads blocks and catches up with the chain.
//!
//! A node announces its best block by its signed header, and a new one first by its builder's preview, which
//! saves the first two steps (`previews`). Everything else is pulled, in small pieces, each from one of its `sources`:
//!
//! 1. the headers in between, if the parent is unknown (`headers`);
//! 2. the block's [`Outline`](ferro_chain::Outline), which the header proves;
//! 3. the short ids of its transactions, which a job looks for in the pool and in rival blocks
//!    (`matching`). A node that is far behind has nothing to find, and skips this;
//! 4. the transactions that are still missing (`download`).
//!
//! Each page of 256 transactions is checked against the outline as soon as it is full. So a
//! collision costs one page, a liar is known once its first page is right, and another peer can take over
//! without anything being fetched twice (`fetching`). A whole block is announced at once, before it
//! is validated: its builder vouches for it, so nobody is blamed for passing on an invalid one.
//!
//! A branch that only ties with ours is fetched too, for its transactions. It is not followed, not
//! announced, and not waited for. The same goes for that of a peer which stays apart, as after `invalidateblock`.
//! Once that is too `far` to be stored, it is only read.
//!
//! `serving` is the other side of all this.
//! `readiness` says what peers have shown that the node lacks, and for how long that is worth a `wait`.

mod client;
mod download;
mod far;
mod fetching;
mod headers;
mod matching;
mod neighbour;
mod previews;
mod readiness;
mod serving;
mod sources;
#[cfg(test)]
mod tests;
mod wait;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Chain, Checked, HeaderId, Tx};
use ferro_linearize::FeeRate;
use ferro_relay::{CloseReason, Outbox, Peer};
use ferro_wire::blocks::{BlockMessage, BlockRequest};
use ferro_wire::{LinkId, Moment};

use client::Pace;
use far::FarReading;
use matching::{Matches, Matching};
use neighbour::Neighbour;
use previews::Previews;
pub use readiness::{FAR_BEHIND, Shown, TipRelation};
use serving::{Answer, Task};
use sources::Fetch;
use wait::Wait;

/// A link that leaves a request unanswered for this long is given up, to make room for a better.
const DEAD_AFTER: Duration = Duration::from_secs(60);

/// The block protocol of one node, over all its gossip links.
pub struct Blocks {
    neighbours: BTreeMap<LinkId, Neighbour>,
    /// Parents come before their children.
    fetches: BTreeMap<HeaderId, Fetch>,
    /// The blocks whose download has had to start over, and the most pages that any try checked.
    /// Only a builder's signature can add one.
    setbacks: BTreeMap<HeaderId, usize>,
    previews: Previews,
    far: FarReading,
    is_builder: bool,
    is_short_of_time: bool,
    is_matching: bool,
    hasher: KeyedHasher,
    announced: HeaderId,
    pruned_height: u32,
    announce_at: Moment,
    inbound_pace: Pace,
    serving_jobs: usize,
    jobs: VecDeque<BlockJob>,
    /// Whether peers are told that this node is ready.
    is_caught_up: bool,
    wait: Wait,
    /// The first and last arrival in the latest run of whole blocks that were far from their peer's tip.
    far_blocks: Option<(Moment, Moment)>,
    wake_at: Moment,
    stats: BlockStats,
}

/// The rest of the node, as this part needs it.
pub struct Context<'a> {
    /// Takes the headers and blocks that arrive.
    pub chain: &'a mut Chain,
    /// How many transactions the pool holds.
    pub pooled_txs: usize,
    /// Takes the messages.
    pub outbox: &'a mut Outbox,
    /// The time.
    pub now: Moment,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockStats {
    /// Blocks that came from peers.
    pub blocks_fetched: u64,
    /// Their transactions that the node already had.
    pub transactions_matched: u64,
    /// Their transactions that peers sent, repeats included.
    pub transactions_fetched: u64,
    /// The times that a peer was too slow, and its requests moved on.
    pub timeouts: u64,
    /// How long blocks have taken to get their short ids, to be matched, and to get the rest.
    pub stage_times: [Duration; 3],
}

/// What a peer did that no honest one does.
struct Misbehaviour(&'static str);

impl Blocks {
    /// Starts with no peers. `seed` must be secret.
    pub fn new(chain: &Chain, is_builder: bool, seed: u64) -> Self {
        Self {
            neighbours: BTreeMap::new(),
            fetches: BTreeMap::new(),
            setbacks: BTreeMap::new(),
            previews: Previews::default(),
            is_builder,
            far: FarReading::default(),
            is_short_of_time: false,
            is_matching: false,
            hasher: KeyedHasher::new(seed),
            announced: chain.tip_id(),
            pruned_height: chain.pruned_height(),
            announce_at: Moment::NEVER,
            inbound_pace: Pace::default(),
            serving_jobs: 0,
            jobs: VecDeque::new(),
            is_caught_up: false,
            wait: Wait::default(),
            far_blocks: None,
            wake_at: Moment::NEVER,
            stats: BlockStats::default(),
        }
    }

    /// Says whether the main loop has lately been late. A relay then asks for less at once, and waits longer for it.
    pub fn set_short_of_time(&mut self, is_short: bool) {
        self.is_short_of_time = is_short && !self.is_builder;
    }

    /// Takes a gossip link that has been greeted.
    pub fn handle_peer_up(&mut self, peer: &Peer, context: &mut Context<'_>) {
        self.neighbours.insert(peer.link, Neighbour::new(peer, context.now));
        self.send_tip(peer.link, context);
        self.advance(context);
    }

    /// Forgets a link, and asks others for what it owed.
    pub fn handle_peer_down(&mut self, link: LinkId, context: &mut Context<'_>) {
        if let Some(mut neighbour) = self.neighbours.remove(&link) {
            self.previews.forget_link(link);
            self.fetches.values_mut().for_each(|fetch| _ = fetch.pages.remove(&link));
            neighbour.asked.iter_mut().for_each(|ask| Self::release(&mut self.fetches, ask));
            self.advance(context);
        }
    }

    /// Takes a message.
    pub fn handle_message(
        &mut self,
        link: LinkId,
        message: BlockMessage,
        context: &mut Context<'_>,
    ) {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return };
        let is_bulk = matches!(
            message,
            BlockMessage::Request(
                BlockRequest::Transactions { .. } | BlockRequest::SignedIds { .. }
            )
        );
        let result = match message {
            BlockMessage::Tip { header, pruned_height, is_caught_up } => {
                (neighbour.pruned_height, neighbour.is_caught_up) = (pruned_height, is_caught_up);
                self.handle_tip(link, *header, context)
            }
            BlockMessage::Preview(preview) => self.handle_preview(link, preview, context),
            BlockMessage::Pages(..) if neighbour.is_stranger() => return,
            BlockMessage::Pages(block, pages) => {
                self.handle_pages(link, block, pages, context.chain);
                Ok(())
            }
            BlockMessage::Request(request) => self.handle_request(link, request),
            BlockMessage::Response(response) => self.handle_response(link, response, context),
        };
        if let Err(Misbehaviour(what)) = result {
            context.outbox.close(link, CloseReason::Misbehaved(what));
        }
        if is_bulk { self.serve_soon(context.now) } else { self.advance(context) }
    }

    /// The next piece of long work, if any. `pooled` lists what the pool has at a price, and is called
    /// only when a block is to be matched against them. If it has no list yet, poll again.
    pub fn poll_job(
        &mut self,
        chain: &Chain,
        pooled: impl FnOnce(FeeRate) -> Option<Vec<(Tx, Checked)>>,
    ) -> Option<BlockJob> {
        self.jobs
            .pop_front()
            .or_else(|| Some(BlockJob(Work::Match(Box::new(self.plan_matching(chain, pooled)?)))))
    }

    /// Takes the outcome of a job.
    pub fn finish(&mut self, outcome: BlockOutcome, context: &mut Context<'_>) {
        match outcome.0 {
            Done::Matched(blocks) => {
                self.is_matching = false;
                blocks.into_iter().for_each(|(id, found)| self.finish_matching(id, found, context));
                self.advance(context);
            }
            Done::Served(link, answers) => {
                self.serving_jobs -= 1;
                self.send_answers(link, answers, context);
                self.serve_soon(context.now);
            }
        }
    }

    /// Does all that is due. Call it at [`poll_timeout`](Self::poll_timeout), and whenever
    /// something else has changed the chain.
    pub fn advance(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.excuse_own_stall(now);
        if !context.chain.has_room() {
            self.wait.start_over(now);
        }
        let patience = neighbour::patience(self.neighbours.values(), self.is_short_of_time, now);
        self.expire_requests(patience, context);
        self.neighbours
            .values_mut()
            .for_each(|neighbour| neighbour.note_distance(context.chain, now));
        self.choose_far_block(context.chain, now);
        self.choose_downloads(context.chain, now);
        self.end_far_blocks(context.chain);
        self.send_requests(context);
        self.send_announcements(context);
        self.serve(context);

        let timers = self.neighbours.values().flat_map(|neighbour| {
            let dead_at = neighbour.asked.front().map(|_| neighbour.awaited_since + DEAD_AFTER);
            [
                neighbour.due_at(patience),
                neighbour.resting_until,
                neighbour.stays_apart_from,
                dead_at.unwrap_or(Moment::NEVER),
            ]
        });
        let timers = timers.chain([self.announce_at, self.pulse_at(now)]).filter(|at| *at > now);
        let next_answer = self.next_client(now).map(|(at, _)| at);
        self.wake_at = timers.chain(next_answer).min().unwrap_or(Moment::NEVER);
    }

    /// When [`advance`](Self::advance) is next due.
    pub fn poll_timeout(&self) -> Moment {
        self.wake_at
    }

    /// The peers that may be on another side of a partition, and their tips. While our own tip is
    /// moving, only those ahead of it.
    pub fn rivals(&self, chain: &Chain, now: Moment) -> Vec<(LinkId, HeaderId)> {
        let tip_of = |peer: &Neighbour| {
            let rival = || peer.rival_block(chain, now).filter(|_| chain.is_settled());
            peer.leading_block(chain, now).or_else(rival)
        };
        self.neighbours.iter().filter_map(|(link, peer)| Some((*link, tip_of(peer)?))).collect()
    }

    /// The first transactions of a block that is on its way. None of them is `None`.
    pub fn arrived(&self, block: HeaderId) -> &[Option<Tx>] {
        self.fetches.get(&block).map_or(&[], |fetch| fetch.download.checked_start())
    }

    /// Totals since the node started.
    pub fn stats(&self) -> BlockStats {
        self.stats
    }

    /// Leaves serving to the timer. Advancing looks at every neighbour, and a heavy block is thousands of
    /// requests from each. So a busy node does that once for many of them, and between its other work.
    fn serve_soon(&mut self, now: Moment) {
        self.wake_at = self.wake_at.min(now);
    }

    fn expire_requests(&mut self, patience: Duration, context: &mut Context<'_>) {
        for (link, neighbour) in &mut self.neighbours {
            if neighbour.due_at(patience) <= context.now {
                neighbour.asked.iter_mut().for_each(|ask| Self::release(&mut self.fetches, ask));
                neighbour.strike(context.now);
                self.stats.timeouts += 1;
            }
            if !neighbour.asked.is_empty() && neighbour.awaited_since + DEAD_AFTER <= context.now {
                context.outbox.close(*link, CloseReason::Unwanted("does not serve its blocks"));
            }
        }
    }
}

/// Work that is too long for the main loop. Run it, and give the outcome to [`Blocks::finish`].
pub struct BlockJob(Work);

enum Work {
    Match(Box<Matching>),
    /// With whether all of them are about the latest blocks.
    Serve(LinkId, Vec<Task>, bool),
}

/// What a [`BlockJob`] found.
pub struct BlockOutcome(Done);

enum Done {
    Matched(Vec<(HeaderId, Matches)>),
    Served(LinkId, Vec<Answer>),
}

impl BlockJob {
    /// Does the work.
    pub fn run(self) -> BlockOutcome {
        BlockOutcome(match self.0 {
            Work::Match(matching) => Done::Matched(matching.run()),
            Work::Serve(link, tasks, _) => {
                Done::Served(link, tasks.into_iter().map(Task::run).collect())
            }
        })
    }

    /// Whether it helps a new block to spread, and is not just for a peer that reads old ones.
    pub fn is_for_news(&self) -> bool {
        matches!(self.0, Work::Match(..) | Work::Serve(.., true))
    }

    /// How many transactions the job hashes or reads, for a caller that models its time.
    pub fn tx_count(&self) -> u64 {
        match &self.0 {
            Work::Match(matching) => matching.tx_count() as u64,
            Work::Serve(_, tasks, _) => tasks.iter().map(|task| task.tx_count() as u64).sum(),
        }
    }
}

impl fmt::Debug for BlockJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BlockJob").finish_non_exhaustive()
    }
}

impl fmt::Debug for BlockOutcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BlockOutcome").finish_non_exhaustive()
    }
}
