//! What has become of one change so far, and what its client is told in the end.
//!
//! A change may be sent many times, and must take effect at most once. It keeps its `after` for as long as
//! an earlier try may have landed, so the log voids a second effect. Only a void raises it.

use std::collections::BTreeMap;

use ferro_rpc::client::CallError;
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::refusal::lacks_only_fee;
use ferro_rpc::route::Setback;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::call::{Call, Outcome};
use crate::members::Group;
use crate::view::View;

/// The errors that depend on the call alone, so that any member's is the group's.
const MISTAKES: [Code; 3] = [Code::Type, Code::Undecodable, Code::InvalidParams];

/// One change.
#[derive(Default)]
pub struct Account {
    /// What its tries have seen of the log.
    after: u64,
    /// The requests with it that have yet to be answered.
    pub tries_under_way: usize,
    /// Whether a try that has ended may have taken effect, or may yet.
    is_in_doubt: bool,
    /// Whether a call behind it in its batch may have taken effect first. It must not undo that one.
    is_passed: bool,
    /// What each member has said last, by its place.
    words: BTreeMap<usize, Value>,
    /// The members that send it to the builders without a leader's word.
    parked_at: Vec<usize>,
    /// The members that need not be asked to park it again.
    has_asked: Vec<usize>,
    /// Whether a member has refused it for a fee that no rival sets, as happens to a parent sent alone.
    pub awaits_child: bool,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Open,
    /// The answer of this leader.
    Judged(usize, Outcome),
    /// A later call has ended it, if it ever took effect, or it might undo a later one.
    Overtaken,
}

impl Account {
    /// A change that comes when the router knows of entries up to `committed`.
    pub fn new(committed: u64) -> Self {
        Self { after: committed, ..Self::default() }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }

    pub fn may_be_parked_at(&self, member: usize) -> bool {
        self.is_open() && !self.has_asked.contains(&member)
    }

    /// Whether the leader has committed it.
    pub fn has_succeeded(&self, call: &Call) -> bool {
        matches!(&self.state, State::Judged(_, outcome) if is_success(call, outcome))
    }

    /// The leader that has refused it for its fee, and so remembers it for a child.
    pub fn refused_for_fee_by(&self) -> Option<usize> {
        let State::Judged(leader, Err(error)) = &self.state else { return None };
        refusal_for_fee(error).map(|_| *leader)
    }

    /// The `after` of its next try, if the router knows of entries up to `committed`.
    pub fn next_after(&mut self, committed: u64) -> u64 {
        if !self.may_have_landed() && !self.is_passed {
            self.after = self.after.max(committed);
        }
        self.after
    }

    pub fn note_failure(&mut self, member: usize, error: &CallError) {
        self.is_in_doubt |= !error.was_unsent();
        self.words.insert(member, json!({"error": {"message": error.to_string()}}));
    }

    /// Takes the leader's answer. It is no verdict unless `is_final`.
    pub fn note_answer(&mut self, call: &Call, leader: usize, outcome: Outcome, is_final: bool) {
        if is_final {
            self.state = State::Judged(leader, outcome);
            return;
        }
        match outcome.as_ref().err().and_then(RpcError::setback) {
            // An abandonment that has landed would end a package that was submitted again since.
            Some(Setback::Void { has_ended, .. })
                if self.is_passed || self.may_have_landed() && (has_ended || !call.is_judged()) =>
            {
                self.state = State::Overtaken;
            }
            Some(Setback::Void { after, .. }) => self.after = self.after.max(after),
            _ => self.is_in_doubt |= may_land(call, &outcome),
        }
        self.words.insert(leader, word_of(&outcome));
    }

    /// Takes the answer of a member that was to park it.
    pub fn note_parking(&mut self, call: &Call, member: usize, outcome: Outcome) {
        self.words.insert(member, word_of(&outcome));
        let error = outcome.as_ref().err();
        match error.and_then(RpcError::setback) {
            Some(Setback::Void { after, has_ended: false }) => self.after = self.after.max(after),
            Some(Setback::Halted | Setback::NotLeader) => {}
            Some(Setback::Parked) => {
                self.parked_at.push(member);
                self.has_asked.push(member);
            }
            _ => {
                self.has_asked.push(member);
                self.is_in_doubt |= may_land(call, &outcome);
                self.awaits_child |= error
                    .and_then(refusal_for_fee)
                    .is_some_and(|refusal| refusal["conflicts"] == json!([]));
                if self.is_open() && error.is_some_and(|error| MISTAKES.contains(&error.code)) {
                    self.state = State::Judged(member, outcome);
                }
            }
        }
    }

    /// What the client is told.
    pub fn close(mut self, call: &Call, group: &Group) -> Outcome {
        let may_have_landed = self.may_have_landed();
        if let State::Judged(leader, outcome) = self.state {
            match outcome.as_ref().err().map(|error| (error.code, error.setback())) {
                Some((_, Some(Setback::Behind { behind, .. }))) => {
                    return Err(lagging(&behind, group));
                }
                Some((code, _)) if MISTAKES.contains(&code) => return outcome,
                _ if !may_have_landed || is_success(call, &outcome) => return outcome,
                _ => self.words.insert(leader, word_of(&outcome)),
            };
        }
        let parked = Vec::from_iter(self.parked_at.iter().map(|member| group.url(*member)));
        let mut data = json!({"committed": false, "copies": parked.len(), "parked": parked});
        if let Some(refusal) = lowest_quote(self.words.values()).filter(|_| parked.is_empty()) {
            data["refusal"] = refusal.clone();
        }
        self.words.iter_mut().for_each(|(member, word)| word["node"] = group.url(*member).into());
        data["nodes"] = self.words.into_values().collect();
        let doubt = |rest| format!("The call is not known to be committed, {rest}");
        let error = match (may_have_landed, parked.len()) {
            (false, _) => Code::NotReady
                .because(group.excuse("No leader has judged the call, and nothing was saved")),
            (true, 0) => Code::Database.because(doubt("and may yet take effect")),
            (true, _) => Code::Database.because(doubt("but it is being sent to the builders")),
        };
        Err(error.with_data(&data))
    }

    fn may_have_landed(&self) -> bool {
        self.is_in_doubt || self.tries_under_way > 0 || !self.parked_at.is_empty()
    }
}

/// Notes which of these neighbouring changes are in front of one that may have taken effect.
pub fn note_passed(accounts: &mut [Account]) {
    let last = accounts.iter().rposition(Account::may_have_landed).unwrap_or(0);
    accounts[..last].iter_mut().for_each(|account| account.is_passed = true);
}

/// The error for a change that is committed, and that the members with these ids have not applied.
pub fn lagging(ids: &[String], group: &Group) -> RpcError {
    let behind = Vec::from_iter(ids.iter().map(|id| group.name(id)));
    let message = format!("The call has taken effect, but not yet at {}", behind.join(" and "));
    let copies = group.view(View::size).saturating_sub(behind.len());
    Code::Database
        .because(message)
        .with_data(&json!({"committed": true, "copies": copies, "behind": behind}))
}

/// Whether a member has turned the call down for a reason that another tip might not have given it.
pub fn is_refusal(call: &Call, outcome: &Outcome) -> bool {
    let is_mistake = outcome.as_ref().is_err_and(|error| MISTAKES.contains(&error.code));
    !is_mistake && !may_land(call, outcome)
}

/// Whether a member that gives this answer may have saved the call.
fn may_land(call: &Call, outcome: &Outcome) -> bool {
    match outcome {
        Ok(_) => is_success(call, outcome),
        Err(error) => error.code == Code::Database || is_cut_short(error),
    }
}

fn is_cut_short(error: &RpcError) -> bool {
    data_of::<Value>(error).is_some_and(|data| data["in_doubt"] == true)
}

fn is_success(call: &Call, outcome: &Outcome) -> bool {
    #[derive(Deserialize)]
    struct Verdict<'a> {
        package_msg: &'a str,
    }
    outcome.as_ref().is_ok_and(|result| {
        let verdict = serde_json::from_str::<Verdict>(result.get());
        verdict.map_or(!call.is_rescue(), |verdict| verdict.package_msg == "success")
    })
}

/// Without it, a wallet that is pinned could not bump until the group had a leader again.
fn lowest_quote<'a>(words: impl Iterator<Item = &'a Value>) -> Option<&'a Value> {
    let refusals = words.flat_map(|word| [&word["result"]["refusal"], &word["error"]["data"]]);
    let for_fee = refusals.filter(|refusal| lacks_only_fee(refusal));
    for_fee.min_by_key(|refusal| refusal["shortfall_sat"].as_u64().unwrap_or(u64::MAX))
}

fn refusal_for_fee(error: &RpcError) -> Option<Value> {
    data_of(error).filter(lacks_only_fee)
}

fn data_of<T: serde::de::DeserializeOwned>(error: &RpcError) -> Option<T> {
    serde_json::from_str(error.data.as_ref()?.get()).ok()
}

fn word_of(outcome: &Outcome) -> Value {
    match outcome {
        Ok(result) => json!({"result": result}),
        Err(error) => json!({"error": error}),
    }
}
