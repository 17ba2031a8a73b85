//! What each node made of one change, and what the client is told of that.

use ferro_rpc::client::CallError;
use ferro_rpc::error::Code;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::nodes::Outcome;
use crate::stamps::Seen;

pub const MISSING_INPUTS: &str = "bad-txns-inputs-missingorspent";

/// Where one node stands on one change.
#[derive(Clone, Debug)]
pub enum Answer {
    /// It is down, and was not asked or could not be reached. It has not saved the change.
    Skipped,
    /// It is on another tip or lacks earlier changes, so its verdict is worth nothing. It has not saved the change.
    Behind,
    /// It has been asked, and has yet to answer.
    Awaited,
    /// It was asked, and whether it saved the change is not known.
    Unknown(String),
    /// It has the change on disk.
    Saved(Box<RawValue>),
    /// It has the change on disk, but not by a verdict that counts.
    Copied,
    /// It has not saved the change.
    Refused(Outcome),
    /// It has not saved the change, because it holds these changes, which that one has not seen.
    Later(Seen),
}

/// Every node's answer to one change.
#[derive(Debug)]
pub struct Tally {
    pub answers: Vec<Answer>,
    /// How many nodes must have it on disk.
    pub needed: usize,
}

/// The parts of a node's verdict that the gateway looks at.
#[derive(Default, Deserialize)]
struct Verdict {
    package_msg: Option<String>,
    refusal: Option<Refusal>,
}

#[derive(Deserialize)]
pub struct Refusal {
    pub reason: String,
    pub shortfall_sat: Option<u64>,
}

impl Answer {
    pub fn new(outcome: Result<Outcome, CallError>) -> Self {
        match outcome {
            Ok(Ok(result)) => match parse::<Verdict>(&result).and_then(|it| it.package_msg) {
                Some(reason) if reason != "success" => Self::Refused(Ok(result)),
                _ => Self::Saved(result),
            },
            Ok(Err(error)) => {
                let data = error.data.as_deref().and_then(parse::<Value>).unwrap_or_default();
                match (error.code, data["later_stamp"].as_u64()) {
                    (Code::LaterStamp, Some(stamp)) => {
                        let marks = data["seen"].as_str().and_then(|it| it.parse().ok());
                        Self::Later(Seen::new(stamp, marks.unwrap_or_default()))
                    }
                    (Code::NotReady, _) if data["in_doubt"] != true => Self::Skipped,
                    (Code::NotReady | Code::Database | Code::Internal, _) => {
                        Self::Unknown(error.message)
                    }
                    _ => Self::Refused(Err(error)),
                }
            }
            Err(CallError::NotConnected(_)) => Self::Skipped,
            Err(error) => Self::Unknown(error.to_string()),
        }
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Copied)
    }

    pub fn refusal(&self) -> Option<Refusal> {
        if let Self::Refused(outcome) = self { refusal_in(outcome) } else { None }
    }

    /// Whether the node has judged the change, as opposed to failing at it.
    pub fn is_verdict(&self) -> bool {
        match self {
            Self::Saved(_) | Self::Later(_) => true,
            // It has not run the call.
            Self::Refused(Err(error)) if error.code == Code::Misc => false,
            Self::Refused(outcome) => {
                refusal_in(outcome).is_none_or(|it| it.reason != "storage-failed")
            }
            _ => false,
        }
    }
}

impl Tally {
    pub fn count(&self, is_counted: impl Fn(&Answer) -> bool) -> usize {
        self.answers.iter().filter(|answer| is_counted(answer)).count()
    }

    pub fn is_acknowledged(&self) -> bool {
        self.count(Answer::is_on_disk) >= self.needed
    }

    /// Whether any node has the change, or may yet get it.
    pub fn may_be_saved(&self) -> bool {
        self.count(|it| it.is_on_disk() || matches!(it, Answer::Awaited | Answer::Unknown(_))) > 0
    }

    /// What nodes have put forward against the change.
    pub fn unseen(&self) -> impl Iterator<Item = &Seen> {
        self.answers.iter().filter_map(|answer| match answer {
            Answer::Later(seen) => Some(seen),
            _ => None,
        })
    }

    pub fn is_overruled(&self) -> bool {
        self.unseen().next().is_some()
    }

    /// A node that saved the change by its own judgement, and what it said.
    pub fn saver(&self) -> Option<(usize, &RawValue)> {
        self.answers.iter().enumerate().find_map(|(index, answer)| match answer {
            Answer::Saved(result) => Some((index, &**result)),
            _ => None,
        })
    }

    /// What the client is told. `was_tried` says that an earlier stamp of the call may be saved.
    pub fn outcome(&self, urls: &[&str], was_tried: bool) -> Outcome {
        let is_overruled = self.is_overruled();
        if let Some((_, result)) = self.saver().filter(|_| self.is_acknowledged() && !is_overruled)
        {
            return Ok(result.to_owned());
        }
        if !self.may_be_saved() && !was_tried && !is_overruled {
            let nobody = || {
                Err(Code::NotReady.because("No node on the best tip is up, so nothing was saved"))
            };
            return self.best_refusal().cloned().unwrap_or_else(nobody);
        }
        #[derive(Serialize)]
        struct Data<'a> {
            copies: usize,
            needed: usize,
            nodes: Vec<Report<'a>>,
        }
        let (copies, needed) = (self.count(Answer::is_on_disk), self.needed);
        let nodes = urls.iter().zip(&self.answers).map(|(url, answer)| Report::new(url, answer));
        let doubt = match copies > 0 && self.saver().is_none() {
            true => "No node on the best tip has accepted this, but another has".to_owned(),
            false => format!("{copies} of the {needed} disks needed are known to have this"),
        };
        let message = format!("{doubt}, and it may take effect; send it again");
        Err(Code::Database.because(message).with_data(&Data {
            copies,
            needed,
            nodes: nodes.collect(),
        }))
    }

    /// The one that leaves the wallet the least to do. Any node that accepts is enough for the
    /// gateway, so the lowest quote is the exact one.
    fn best_refusal(&self) -> Option<&Outcome> {
        let refusals = self.answers.iter().filter_map(|answer| match answer {
            Answer::Refused(outcome) => Some(outcome),
            _ => None,
        });
        refusals.min_by_key(|outcome| {
            refusal_in(outcome).map_or((false, u64::MAX), |Refusal { reason, shortfall_sat }| {
                // These may only be the one node's trouble, or its ignorance.
                let is_local = ["storage-failed", MISSING_INPUTS].contains(&&*reason);
                (is_local, shortfall_sat.unwrap_or(u64::MAX))
            })
        })
    }
}

fn refusal_in(outcome: &Outcome) -> Option<Refusal> {
    match outcome {
        Ok(result) => parse::<Verdict>(result).unwrap_or_default().refusal,
        Err(error) => error.data.as_deref().and_then(parse),
    }
}

/// One node's answer, as the client is shown it.
#[derive(Serialize)]
struct Report<'a> {
    node: &'a str,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Value>,
}

impl<'a> Report<'a> {
    fn new(node: &'a str, answer: &'a Answer) -> Self {
        let message = |text: &str| Some(serde_json::json!({"message": text}));
        let (outcome, result, error) = match answer {
            Answer::Skipped => ("down", None, None),
            Answer::Behind => ("behind", None, None),
            Answer::Awaited => ("unknown", None, message("it has not answered yet")),
            Answer::Unknown(why) => ("unknown", None, message(why)),
            Answer::Saved(result) => ("saved", Some(&**result), None),
            Answer::Copied => ("saved", None, None),
            Answer::Refused(Ok(result)) => ("refused", Some(&**result), None),
            Answer::Refused(Err(error)) => ("refused", None, serde_json::to_value(error).ok()),
            Answer::Later(_) => ("refused", None, message("it holds a later change")),
        };
        Self { node, outcome, result, error }
    }
}

pub fn parse<'a, T: Deserialize<'a>>(json: &'a RawValue) -> Option<T> {
    serde_json::from_str(json.get()).ok()
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use serde_json::value::to_raw_value;

    use super::*;

    fn result(json: Value) -> Answer {
        Answer::new(Ok(Ok(to_raw_value(&json).unwrap())))
    }

    fn refused(reason: &str, shortfall_sat: Option<u64>) -> Answer {
        let refusal = json!({"reason": reason, "shortfall_sat": shortfall_sat});
        result(json!({"package_msg": reason, "refusal": refusal}))
    }

    fn told(answers: &[Answer], was_tried: bool) -> Value {
        match (Tally { answers: answers.into(), needed: 2 }).outcome(&["a", "b", "c"], was_tried) {
            Ok(result) => parse(&result).unwrap(),
            Err(error) => serde_json::to_value(error).unwrap(),
        }
    }

    #[test]
    fn every_mix_of_answers_is_reported_truthfully() {
        let kinds = [
            result(json!({"package_msg": "success"})),
            Answer::Copied,
            refused("insufficient fee", Some(5)),
            Answer::Skipped,
            Answer::Awaited,
            Answer::new(Ok(Err(ferro_rpc::error::RpcError::stopping()))),
            Answer::Later(Seen::default()),
        ];
        for (mix, was_tried) in (0..7 * 7 * 7).flat_map(|mix| [(mix, false), (mix, true)]) {
            let picks = [mix % 7, mix / 7 % 7, mix / 49];
            let told = told(&picks.map(|pick| kinds[pick].clone()), was_tried);
            let on_disk = picks.iter().filter(|pick| **pick < 2).count();
            if on_disk >= 2 && picks.contains(&0) && !picks.contains(&6) {
                assert_eq!(told["package_msg"], "success", "{picks:?}");
            } else if was_tried || picks.iter().any(|pick| ![2, 3].contains(pick)) {
                assert_eq!(
                    (&told["code"], &told["data"]["copies"]),
                    (&json!(-20), &json!(on_disk))
                );
            } else if picks.contains(&2) {
                assert_eq!(told["refusal"]["shortfall_sat"], 5, "{picks:?}");
            } else {
                assert_eq!(told["code"], -28);
            }
        }
    }

    #[test]
    fn the_lowest_quote_is_passed_on_and_a_silent_node_does_not_hide_it() {
        let [high, low] = [900, 40].map(|sat| refused("insufficient fee", Some(sat)));
        let refusal = told(&[refused("storage-failed", None), high.clone(), low.clone()], false);
        assert_eq!(refusal["refusal"]["shortfall_sat"], 40);
        let doubt = told(&[high, low, Answer::Awaited], false);
        assert_eq!(doubt["data"]["nodes"][1]["result"]["refusal"]["shortfall_sat"], 40);
    }
}
