//! Telling a subscriber what has changed.

use bitcoin::consensus::encode::serialize_hex;
use ferro_rpc::error::RpcError;
use serde::Serialize;
use serde_json::{Value, json};

use crate::fate::Fate;
use crate::freshness::Tip;
use crate::index::{Chain, ReadError, ScriptKey, Serial, Status};
use crate::lanes::Lane;
use crate::output::Part;
use crate::session::{Followed, Session};
use crate::subscriptions::Change;

/// How many scripts are looked at before the connection's requests get a turn.
pub const SCRIPTS_AT_ONCE: usize = 32;
/// A change of so few transactions is worked out on the socket's own thread, which is quicker than leaving it.
const ITEMS_AT_ONCE: usize = 8;

pub fn show_tip(tip: Tip) -> Value {
    json!({"height": tip.height, "hex": serialize_hex(&tip.header)})
}

impl Session<'_> {
    /// Puts before `text` that the tip has moved, if it has and the client follows it. A wallet must
    /// know of a block before it hears of anything that is in it. If `text` names an older tip, the
    /// news follows it too.
    pub fn after_tip(&mut self, mut text: Vec<Part>) -> Vec<Part> {
        let is_in_text = std::mem::take(&mut self.is_tip_in_reply);
        let moved =
            self.tip.and_then(|told| self.caller.server.freshness.tip().filter(|tip| *tip != told));
        let Some(tip) = moved else { return text };
        self.tip = moved;
        let mut out = Vec::new();
        notify(&mut out, "blockchain.headers.subscribe", [show_tip(tip)]);
        text.extend(is_in_text.then(|| Part::Text(out.clone())));
        text.insert(0, Part::Text(out));
        text
    }

    /// The notifications for the scripts that really have changed. The protocol has no way to say that
    /// a status is unknown, so after an error the connection must be closed.
    pub async fn news_of(&mut self, changes: Vec<Change>) -> Result<Vec<u8>, RpcError> {
        self.caller.client.give_way(Lane::Notify).await;
        let (index, mut out) = (&self.caller.server.index, Vec::new());
        for (key, quiet_until) in changes {
            if self.outputs_of(key).next().is_some() {
                Box::pin(self.news_of_outputs(key, &mut out)).await?;
            }
            let Some(Followed { status: old, .. }) = self.scripts.get(&key) else { continue };
            let status = match old.updated_at_once(index, key, quiet_until, ITEMS_AT_ONCE) {
                Some(status) => self.within_limit(status)?,
                None => self.status_in(Lane::Reread, key).await?,
            };
            let followed = self.scripts.get_mut(&key).expect("only this session removes it");
            let old = std::mem::replace(&mut followed.status, status);
            let (digest, is_new_style) = (followed.status.digest, followed.is_by_whole_script);
            let params = (followed.script, digest);
            if !is_new_style && old.digest != digest {
                notify(&mut out, "blockchain.scripthash.subscribe", params);
            } else if is_new_style
                && (old.digest != digest || (digest.is_some() && self.is_undone(old.tip).await))
            {
                notify(&mut out, "blockchain.scriptpubkey.subscribe", params);
            }
        }
        Ok(out)
    }

    async fn news_of_outputs(&mut self, key: ScriptKey, out: &mut Vec<u8>) -> Result<(), RpcError> {
        let mut charge = self.caller.client.charge(0);
        for outpoint in Vec::from_iter(self.outputs_of(key)) {
            let output = (key, outpoint);
            let old = self.outputs[&output].told;
            let new = self.caller.find_fate(output, old.fate, Lane::Reread).await?;
            self.outputs.entry(output).and_modify(|followed| followed.told = new);
            if old.fate != new.fate
                || (new.fate != Fate::default() && self.is_undone(old.tip).await)
            {
                notify(
                    out,
                    "blockchain.outpoint.subscribe",
                    (outpoint.txid, outpoint.vout, new.fate),
                );
                charge.set(out.capacity());
            }
        }
        Ok(())
    }

    /// Whether a reorganization has undone `tip`. A transaction may then be in another block at the same height, which
    /// no status shows. From version 1.7 its subscribers must hear of that.
    async fn is_undone(&self, tip: Option<Serial>) -> bool {
        let is_undone = move |chain: &Chain| tip.is_some_and(|tip| chain.height_of(tip).is_none());
        self.caller.in_lane(Lane::Reread, move |index| is_undone(&index.chain())).await
    }

    /// The present status of a script, which takes a turn in `lane` if it is short.
    pub async fn status_in(&self, lane: Lane, key: ScriptKey) -> Result<Status, RpcError> {
        let old =
            self.scripts.get(&key).map(|followed| followed.status.clone()).unwrap_or_default();
        let begin = move |index: &_, limit| old.update(index, key, limit);
        let mut update = self.caller.read_in(lane, self.caller.history_limit(), begin).await?;
        loop {
            if let Some(status) = update.result() {
                return self.within_limit(status);
            }
            let _charge = self.caller.client.charge(update.unread.held_bytes());
            update = self.caller.read_on(move |index| update.add_page(index)).await?;
        }
    }

    fn within_limit(&self, status: Status) -> Result<Status, RpcError> {
        let is_within = status.count <= self.caller.history_limit();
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
