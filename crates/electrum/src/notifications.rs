//! Telling a subscriber what has changed.

use bitcoin::consensus::encode::serialize_hex;
use ferro_rpc::error::RpcError;
use serde::Serialize;
use serde_json::{Value, json};

use crate::freshness::Tip;
use crate::index::{ReadError, ScriptKey, Status};
use crate::lanes::Lane;
use crate::session::{SHORT_READ_ITEMS, Session};

/// How many scripts share one turn in the lane of short reads.
pub const SCRIPTS_AT_ONCE: usize = 32;

pub fn show_tip(tip: Tip) -> Value {
    json!({"height": tip.height, "hex": serialize_hex(&tip.header)})
}

impl Session<'_> {
    /// Writes to `out` that the tip has moved, if it has and the client follows it.
    pub fn notify_of_tip(&mut self, out: &mut Vec<u8>) {
        let Some(told) = &mut self.tip else { return };
        if let Some(tip) = self.caller.server.freshness.tip().filter(|tip| tip != told) {
            *told = tip;
            notify(out, "blockchain.headers.subscribe", [show_tip(tip)]);
        }
    }

    /// The notifications for those of `scripts` that have changed. The protocol has no way to say that
    /// a status is unknown, so after an error the connection must be closed.
    pub async fn news_of(&mut self, scripts: Vec<ScriptKey>) -> Result<Vec<u8>, RpcError> {
        let with_status = |key| Some((key, self.scripts.get(&key)?.status.clone()));
        let old = Vec::from_iter(scripts.into_iter().filter_map(with_status));
        let mut out = Vec::new();
        if old.is_empty() {
            return Ok(out);
        }
        let quick = self.caller.in_lane(Lane::ShortRead, move |index| {
            let update = |(key, old): (_, Status)| (key, old.updated(index, key, SHORT_READ_ITEMS));
            Vec::from_iter(old.into_iter().map(update))
        });
        for (key, outcome) in quick.await {
            let status = match outcome {
                Err(ReadError::TooLong) => self.status(key).await?,
                outcome => {
                    self.within_limit(outcome.map_err(|error| self.caller.explain(error))?)?
                }
            };
            let followed = self.scripts.get_mut(&key).expect("only this session removes it");
            if std::mem::replace(&mut followed.status, status).digest != followed.status.digest {
                let params = (followed.script, followed.status.digest);
                notify(&mut out, "blockchain.scripthash.subscribe", params);
            }
        }
        Ok(out)
    }

    /// The present status of a script.
    pub async fn status(&self, key: ScriptKey) -> Result<Status, RpcError> {
        let old =
            self.scripts.get(&key).map(|followed| followed.status.clone()).unwrap_or_default();
        let update = move |index: &_, limit| old.updated(index, key, limit);
        self.within_limit(self.caller.read(self.caller.server.limits.history, update).await?)
    }

    fn within_limit(&self, status: Status) -> Result<Status, RpcError> {
        let is_within = status.count <= self.caller.server.limits.history;
        is_within.then_some(status).ok_or_else(|| self.caller.explain(ReadError::TooLong))
    }
}

fn notify(out: &mut Vec<u8>, method: &str, params: impl Serialize) {
    #[derive(Serialize)]
    struct Notification<'a, P> {
        jsonrpc: &'a str,
        method: &'a str,
        params: P,
    }
    let notification = Notification { jsonrpc: "2.0", method, params };
    serde_json::to_writer(&mut *out, &notification).expect("it is plain data");
    out.push(b'\n');
}
