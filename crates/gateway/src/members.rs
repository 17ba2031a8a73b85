//! The members' addresses, and requests that do not outwait a silent one.

use std::sync::Mutex;
use std::time::Duration;

use ferro_rpc::auth::ByRole;
use ferro_rpc::client::{CallError, Client};
use ferro_rpc::route::Route;
use ferro_rpc::text::Budget;
use ferro_rpc::tls::Trust;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout};

use crate::Config;
use crate::call::{Call, Outcome, acting_for, outcome_of, role_of};
use crate::ungrouped;
use crate::view::{Health, MemberHealth, View};

/// The requests of each [`Lane`] that may be under way at one member, each on a connection of its own.
/// Stops a flood of calls from using up the member's connections.
const REQUESTS_PER_LANE: [usize; 5] = [1_024, 1_024, 512, 512, 512];
/// Strangers and readers have lanes of their own, this many times narrower, so that all fit in 4,096.
const OUTSIDERS_PART: usize = 8;
/// Stops calls from piling up behind a member that answers the monitor and nothing else.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);
/// The most that a client may wait for a member that is up. Making many blocks can take minutes.
const LONGEST_CALL: Duration = Duration::from_secs(900);

/// The members, and what is known of them.
pub struct Group {
    ports: Vec<Port>,
    view: watch::Sender<View>,
    /// When the leader last gave a verdict, or was heard to have committed more.
    progressed_at: Mutex<Instant>,
    /// Makes the monitors ask at once.
    pub hurry: Notify,
    /// How many members must have a submission on disk, if that is more than a majority.
    pub copies: usize,
    /// The unit of all waiting.
    pub patience: Duration,
}

struct Port {
    url: String,
    client: Mutex<Client>,
    lanes: ByRole<[Semaphore; 5]>,
}

/// Requests that wait only for each other, so that nothing else can hold up a rescue.
#[derive(Clone, Copy)]
enum Lane {
    Rescues,
    Changes,
    ParkedRescues,
    ParkedPayments,
    Reads,
}

/// What a member says to one request.
pub struct Answers {
    /// One for each call.
    pub outcomes: Vec<Outcome>,
    /// The highest index that the member then knew to be committed.
    pub committed: u64,
}

impl Group {
    pub fn new(config: &Config, trust: &Trust, budget: &Budget) -> Result<Self, CallError> {
        let ports = config.nodes.iter().map(|node| {
            let client = node.client(trust)?.with_timeout(LONGEST_CALL);
            let (url, client) = (node.rpc.clone(), client.with_budget(budget.clone()).into());
            let lanes = ByRole::of(
                [1, OUTSIDERS_PART]
                    .map(|part| REQUESTS_PER_LANE.map(|all| Semaphore::new(all / part))),
            );
            Ok(Port { url, client, lanes })
        });
        let patience = Duration::from_millis(config.patience_ms);
        Ok(Self {
            ports: ports.collect::<Result<_, CallError>>()?,
            view: watch::Sender::new(View::new(config.nodes.len(), patience * 5)),
            progressed_at: Mutex::new(Instant::now()),
            hurry: Notify::new(),
            copies: config.copies,
            patience,
        })
    }

    pub fn count(&self) -> usize {
        self.ports.len()
    }

    pub fn url(&self, member: usize) -> &str {
        &self.ports[member].url
    }

    /// The address of the member with this id, or its id if it has never answered.
    pub fn name(&self, id: &str) -> String {
        self.view(|view| view.place_of(id)).map_or(id, |member| self.url(member)).to_owned()
    }

    /// What to add, if the nodes are no group.
    pub fn advice(&self, view: &View) -> Option<String> {
        ungrouped::advice(self.ports.iter().map(|port| port.url.as_str()), view)
    }

    /// Why a call cannot be served. It is `usual`, unless the nodes are no group, or turn the gateway away.
    pub fn excuse(&self, usual: &str) -> String {
        let refusal = self.view(|view| {
            let mut members = view.all.iter().enumerate().filter(|_| view.leader.is_none());
            members.find_map(|(at, member)| match &member.error {
                Some(error @ (CallError::Tls(_) | CallError::Http(..))) => {
                    Some((at, error.clone()))
                }
                _ => None,
            })
        });
        if let Some((member, error)) = refusal {
            return format!("The gateway cannot use {}: {error}", self.url(member));
        }
        if let Some(id) = self.view(|view| Some(view.unreached_leader()?.0.to_owned())) {
            return format!(
                "{usual}: the gateway cannot reach {}, whom the others follow",
                self.name(&id)
            );
        }
        self.view(|view| match &view.all[..] {
            [only] if only.health <= Health::Starting => "The node is down, or not ready".into(),
            [_] if view.size() == 1 => {
                "The node lacks a block, or is offering its records to its pool".into()
            }
            _ => self.advice(view).unwrap_or_else(|| usual.into()),
        })
    }

    /// How long a read is left to one member before the next is asked too.
    pub fn head_start(&self) -> Duration {
        self.patience / 8
    }

    /// How long a submission waits for a verdict before it is parked.
    pub fn parking_delay(&self) -> Duration {
        self.patience / 2
    }

    /// How long a member may say nothing before it counts as down, and a call waits for a leader.
    pub fn silence(&self) -> Duration {
        self.patience * 5
    }

    pub fn view<T>(&self, look: impl FnOnce(&View) -> T) -> T {
        look(&self.view.borrow())
    }

    pub async fn until(&self, is_met: impl FnMut(&View) -> bool) {
        self.view.subscribe().wait_for(is_met).await.expect("`self` holds the sender");
    }

    /// Changes what is known of one member.
    pub fn update(&self, member: usize, change: impl FnOnce(&mut MemberHealth)) {
        self.view.send_if_modified(|view| view.update(member, change));
    }

    /// Changes the view in a way that nobody waits for.
    pub fn note<T>(&self, change: impl FnOnce(&mut View) -> T) -> T {
        let mut result = None;
        self.view.send_if_modified(|view| {
            result = Some(change(view));
            false
        });
        result.expect("the change has been made")
    }

    pub fn note_progress(&self) {
        *self.progressed_at.lock().expect("a panic ends the process") = Instant::now();
    }

    pub fn progressed_at(&self) -> Instant {
        *self.progressed_at.lock().expect("a panic ends the process")
    }

    /// For requests that must neither queue nor end when the member goes down.
    pub fn client(&self, member: usize) -> Client {
        self.ports[member].client.lock().expect("a panic ends the process").clone()
    }

    pub fn mark_down(&self, member: usize, error: &CallError) {
        // A machine that has rebooted closes its old connections only as each is used.
        self.ports[member].client.lock().expect("a panic ends the process").forget_connections();
        self.update(member, |standing| {
            if standing.error.replace(error.clone()).is_none() {
                tracing::warn!(node = self.url(member), %error, "a node is down");
            }
            standing.outages += u64::from(standing.info.take().is_some());
        });
    }

    /// Runs `work` until the member goes down.
    pub async fn while_up<T>(
        &self,
        member: usize,
        work: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let run = |view: &View| view.all[member].is_up().then_some(view.all[member].outages);
        let first = self.view(run).ok_or_else(|| CallError::NotConnected("it is down".into()))?;
        tokio::select! {
            biased;
            result = work => result,
            () = self.until(|view| run(view) != Some(first)) => Err(CallError::TimedOut),
        }
    }

    /// Sends `calls` as one batch. Without a route, the member takes them as it would a wallet's own.
    pub async fn send(
        &self,
        member: usize,
        route: Option<Route>,
        calls: &[Call],
    ) -> Result<Answers, CallError> {
        let send = async {
            let lane = &self.ports[member].lanes[role_of(calls)][Lane::of(calls, route) as usize];
            let _place = timeout(LONGEST_QUEUE, lane.acquire())
                .await
                .map_err(|_| CallError::NotConnected("too many calls are waiting for it".into()))?;
            let client = acting_for(self.client(member), calls);
            let calls = calls.iter().map(|call| (call.method.as_str(), &call.params));
            client.routed_batch(route, calls).await
        };
        let replies =
            self.while_up(member, send).await.inspect_err(|_| self.hurry.notify_waiters())?;
        let committed = replies.committed.unwrap_or(0);
        self.note(|view| view.committed = view.committed.max(committed));
        let outcomes = replies.replies.into_iter().map(outcome_of).collect::<Result<_, _>>()?;
        Ok(Answers { outcomes, committed })
    }
}

impl Lane {
    fn of(calls: &[Call], route: Option<Route>) -> Self {
        let is_parked = route.is_some_and(|route| route.is_parked);
        match (calls.iter().any(Call::is_rescue), is_parked) {
            (true, false) => Self::Rescues,
            (true, true) => Self::ParkedRescues,
            (false, true) => Self::ParkedPayments,
            (false, false) if calls[0].is_change() => Self::Changes,
            (false, false) => Self::Reads,
        }
    }
}
