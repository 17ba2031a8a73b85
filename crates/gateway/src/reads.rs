//! Reads: from a node on the gateway's tip that has every change acknowledged so far, and from the
//! next such node if that one is slow.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ferro_rpc::client::CallError;
use ferro_rpc::error::{Code, RpcError};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::nodes::{Call, Debts, Info, Node, Nodes, Outcome, Tip, View, outcome_of};

/// A node that alone has a block gets so many times the allowed silence to read it. The largest take 2.4 s.
const SILENCES_FOR_A_BLOCK: u32 = 10;

/// Carries out the calls that change nothing.
pub struct Reader {
    pub nodes: Nodes,
    /// The node that answered last. It is kept to, so that a client sees one pool, and so that a slow
    /// node costs only one read its head start.
    favourite: AtomicUsize,
}

/// A node's answers, with its tip just before and just after.
pub struct Reading {
    pub node: usize,
    pub outcomes: Vec<Outcome>,
    pub tips: [Tip; 2],
    /// Whether its pool may have lacked records that it has saved.
    was_filling: bool,
    /// How many saved records its pool had never held.
    pub refused: u64,
}

/// The moment at which a read began, and what it asks of a node.
#[derive(Clone, Copy)]
struct Start {
    at: Instant,
    tip: Tip,
    /// Otherwise it reads only the chain, which no saved package changes.
    reads_pool: bool,
    /// Whether its answer would be wrong if the pool lacked an acknowledged change.
    shows_pool: bool,
    /// Whether it lists saved records. A node whose pool refused a package lacks that until a repair.
    reads_records: bool,
}

impl Reader {
    pub fn new(nodes: Nodes) -> Self {
        Self { nodes, favourite: AtomicUsize::new(0) }
    }

    /// Whether `method` only reads, so that it is safe to ask several nodes.
    pub fn takes(method: &str) -> bool {
        ["get", "list", "export", "estimate", "test", "decode", "help", "uptime"]
            .iter()
            .any(|start| method.starts_with(start))
    }

    /// All the answers come from one node, so they are in order as they would be there.
    pub async fn read(&self, calls: &[Call]) -> Vec<Outcome> {
        match self.reading(calls, None).await {
            Some(reading) => self.show(reading),
            None => vec![Err(no_node()); calls.len()],
        }
    }

    /// The answers of any node that is fit, or `only` of one.
    pub async fn reading(&self, calls: &[Call], only: Option<usize>) -> Option<Reading> {
        let start = self.start(calls);
        let nodes = only.map_or_else(|| self.best_first(start), |it| vec![self.nodes.get(it)]);
        let mut unasked = nodes.into_iter();
        let mut asked = FuturesUnordered::new();
        // A pool may lack what another has, so "not found" is believed of a quorum, or of the last.
        // A quorum says nothing of blocks: one node alone may have a stale or an old one.
        let reads_block =
            calls.iter().any(|it| ["getblock", "getblockheader"].contains(&&*it.method));
        let (mut readings, mut deadline) = (Vec::<Reading>::new(), None);
        let is_second_best = |it: &Reading| self.has_better_pool(it.node, start);
        loop {
            asked.extend(unasked.next().map(|node| ask_when_fit(node, calls, start)));
            let reading = tokio::select! {
                reading = asked.next() => reading,
                () = sleep(self.nodes.head_start()), if unasked.len() > 0 => continue,
                () = sleep_until(deadline.unwrap_or(start.at)), if deadline.is_some() => None,
            };
            let Some(reading) = reading else { break };
            readings.extend(reading);
            if readings.iter().all(is_second_best) {
                continue;
            }
            let is_settled = !reads_block && readings.iter().all(|it| it.unable() == 0);
            if is_settled && readings.len() >= self.nodes.quorum()
                || readings.iter().any(|it| it.not_found() == 0)
            {
                break;
            }
            // A node that has pruned a block says so much sooner than another can read it.
            let has_looked = readings.iter().any(|it| it.unable() == 0);
            let wait = if has_looked {
                self.nodes.patience()
            } else {
                self.nodes.silence() * SILENCES_FOR_A_BLOCK
            };
            deadline = deadline.into_iter().chain([Instant::now() + wait]).min();
        }
        // A node without peers may find a transaction only because it has heard of no rival.
        let is_peerless = |it: &Reading| gaps(&self.nodes.get(it.node)).0;
        let has_witness =
            start.shows_pool && readings.iter().any(|it| !is_peerless(it) && it.unable() == 0);
        // What a later tip lacks is not looked for on an earlier one.
        let rank = |it: &Reading| {
            let faults = (has_witness && is_peerless(it), it.not_found(), is_second_best(it));
            (it.tips[0].work, Reverse(faults), it.unable())
        };
        let has_heard_all = only.is_some() || readings.len() == self.nodes.count();
        let mut best = readings.into_iter().max_by_key(rank);
        best.iter_mut().filter(|_| !has_heard_all).for_each(Reading::doubt_pruning);
        if let Some(reading) = best.as_ref().filter(|it| only.is_none() && it.not_found() == 0) {
            self.favourite.store(reading.node, Relaxed);
        }
        best
    }

    /// Gives a call that makes a block to one node after another, until one is a builder. A builder
    /// on another tip would only make a fork.
    pub async fn build(&self, call: &Call) -> Outcome {
        let (mut outcome, start) = (Err(no_node()), self.start(std::slice::from_ref(call)));
        for node in self.best_first(start) {
            if !until_fit(&node, start).await {
                continue;
            }
            match ask(&node, std::slice::from_ref(call)).await {
                Ok(reading) => match &reading.outcomes[0] {
                    Err(error) if error.code == Code::Misc => outcome = Err(error.clone()),
                    _ => return self.show(reading).remove(0),
                },
                Err(CallError::NotConnected(_)) => {}
                Err(error) => {
                    return Err(
                        Code::Database.because(format!("The block may have been made: {error}"))
                    );
                }
            }
        }
        outcome
    }

    fn start(&self, calls: &[Call]) -> Start {
        let methods = || calls.iter().map(|call| call.method.as_str());
        Start {
            at: Instant::now(),
            tip: self.nodes.view(|it| it.tip),
            reads_pool: !methods().all(reads_only_the_chain),
            shows_pool: calls.iter().any(Call::shows_pool),
            reads_records: methods().any(|it| ["listpackages", "getpackagedigests"].contains(&it)),
        }
    }

    /// Notes that a client is about to see these answers.
    pub fn show(&self, reading: Reading) -> Vec<Outcome> {
        self.nodes.show(reading.tips[1]);
        reading.outcomes
    }

    /// Whether a read should wait for another node, whose pool lacks fewer of the changes. One
    /// that is overdue with a change is not waited for.
    fn has_better_pool(&self, node: usize, start: Start) -> bool {
        let own = gaps(&self.nodes.get(node));
        let due_at = start.at.checked_sub(self.nodes.patience()).unwrap_or(start.at);
        let is_timely = |it: &Debts| !it.has_missed_by(start.at) && !it.owes_from(due_at);
        let is_fit = |it: &Node| self.nodes.view(|view| start.admits(view, it.index));
        start.shows_pool
            && self.nodes.all().any(|it| gaps(&it) < own && it.debts(is_timely) && is_fit(&it))
    }

    /// The nodes that are up. First come those that need no waiting for, and of those the one whose
    /// pool lacks the fewest changes.
    fn best_first(&self, start: Start) -> Vec<Node> {
        let favourite = self.favourite.load(Relaxed);
        let mut nodes: Vec<_> = self.nodes.all().filter(|node| node.standing().is_up).collect();
        nodes.sort_by_cached_key(|node| {
            let (owes, unpooled) = match start.reads_pool {
                true => (node.debts(|it| it.owes_from(start.at)), gaps(node)),
                false => Default::default(),
            };
            let is_ready = !owes && self.nodes.view(|view| start.admits(view, node.index));
            (!is_ready, unpooled, node.index != favourite)
        });
        nodes
    }
}

impl Start {
    fn admits(&self, view: &View, node: usize) -> bool {
        let is_better = |at: usize| view.is_on_tip(at) && view.is_trusted(at) && view.is_sound(at);
        // Wallets cannot do without a price, nor builders without a template, so the best must do.
        let is_exact = self.shows_pool || self.reads_records;
        let will_do = (view.is_sound(node) || !is_exact && !(0..view.all.len()).any(is_better))
            && !(self.shows_pool && view.all[node].is_filling);
        view.is_on_tip(node)
            && (view.is_trusted(node) && will_do || !self.reads_pool && view.all[node].is_up)
    }
}

impl Reading {
    /// Whether it comes from a tip that was the gateway's at some moment since `start` was.
    pub fn is_on_tip(&self, nodes: &Nodes, start: Tip) -> bool {
        nodes.view(|view| self.tips.iter().all(|tip| view.was_tip_since(start, *tip)))
    }

    /// How many of the calls another node may be able to answer.
    fn not_found(&self) -> usize {
        self.outcomes.iter().filter(|it| is_not_found(it)).count() + self.unable()
    }

    /// A node that has not answered may keep what this one has pruned.
    fn doubt_pruning(&mut self) {
        let errors = self.outcomes.iter_mut().filter_map(|it| it.as_mut().err());
        for error in errors.filter(|it| it.code == Code::Misc && it.message.contains("pruned")) {
            *error = Code::NotReady.because("The nodes that answer have pruned that block");
        }
    }

    /// How many it could not look up, as when a block is pruned or damaged.
    fn unable(&self) -> usize {
        let errors = self.outcomes.iter().filter_map(|it| it.as_ref().err());
        errors.filter(|it| [Code::Misc, Code::Database].contains(&it.code)).count()
    }
}

pub fn is_not_found(outcome: &Outcome) -> bool {
    matches!(outcome, Err(error) if error.code == Code::NotFound)
}

/// What a node's pool lacks. One that has no peers lacks all that strangers have sent.
fn gaps(node: &Node) -> (bool, u64) {
    (node.nodes.view(|it| it.all[node.index].is_peerless), node.debts(Debts::unpooled))
}

fn reads_only_the_chain(method: &str) -> bool {
    method.starts_with("getblock") && method != "getblocktemplate"
        || ["getbestblockhash", "getchaintips"].contains(&method)
}

/// Waits until `node` may answer a read, and returns whether it came to that. The wait outlasts the
/// silence of a better node, after which that one's tip no longer counts.
async fn until_fit(node: &Node, start: Start) -> bool {
    let is_fit = async {
        if start.reads_pool {
            node.until_paid(start.at).await;
        }
        if let Some(at) = node.debts(|it| it.last_unpooled).filter(|_| start.reads_records) {
            node.until_compared(at.min(start.at)).await;
        }
        let is_decided = |view: &View| start.admits(view, node.index) || !view.is_served();
        node.nodes.until_view(is_decided).await.is_served()
    };
    let deadline = start.at + node.nodes.silence() * 2;
    Instant::now() < deadline && timeout_at(deadline, is_fit).await == Ok(true)
}

async fn ask_when_fit(node: Node, calls: &[Call], start: Start) -> Option<Reading> {
    while until_fit(&node, start).await {
        let reading = match ask(&node, calls).await {
            Err(error @ CallError::NoRoom) => {
                let outcomes = vec![Err(Code::Misc.because(error.to_string())); calls.len()];
                let (node, tips) = (node.index, [start.tip; 2]);
                return Some(Reading { node, outcomes, tips, was_filling: false, refused: 0 });
            }
            reading => reading.ok()?,
        };
        if reading.is_on_tip(&node.nodes, start.tip) && !(start.shows_pool && reading.was_filling) {
            return Some(reading);
        }
    }
    None
}

/// Makes `calls` between two looks at the tip, in one batch.
pub async fn ask(node: &Node, calls: &[Call]) -> Result<Reading, CallError> {
    let mut replies = node.read(&[&[Call::tip()], calls, &[Call::tip()]].concat()).await?;
    let Info { tip: before, unjudged, refused, .. } = replies.remove(0).parse()?;
    node.update_debts(|it| it.refused = refused);
    let was_filling = unjudged > 0;
    let after: Tip = replies.remove(calls.len()).parse()?;
    // Replies overtake each other, so only the monitor may lower a node's tip, or find its pool filled.
    node.update(|it| {
        it.tip = if after.work > it.tip.work { after } else { it.tip };
        it.is_filling |= was_filling;
    });
    let outcomes = replies.into_iter().map(outcome_of).collect::<Result<_, _>>()?;
    Ok(Reading { node: node.index, outcomes, tips: [before, after], was_filling, refused })
}

pub fn no_node() -> RpcError {
    Code::NotReady.because("No node that is up has the best tip and all that has been acknowledged")
}
