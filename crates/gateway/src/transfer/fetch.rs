//! Reading the records that were listed.

use std::collections::{BTreeSet, HashMap};

use ferro_rpc::client::{CallError, RpcError};
use ferro_rpc::error::Code;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::{Failures, Listed, Port, ask, from_hex};

/// Records that are asked for together. Each request costs the node a walk over its whole index.
pub const RECORDS_PER_FETCH: usize = 4_000;
/// Stops a node that lists a record and never gives it from holding a fetch for ever.
const MAX_VAIN_TRIES: usize = 100;
/// Finding each unreadable record takes a dozen requests, which a dead disk is not worth.
const MAX_UNREADABLE: usize = 100;
/// Each may be as large as a transaction.
const ANCESTORS_PER_CALL: usize = 16;

/// Records that are being read from a node. Each is given once, or fails, or turns out to be gone.
pub struct Fetch {
    /// The last is next.
    parts: Vec<Vec<u64>>,
    /// The place of each idle record. Those must come in order, since one may be all that ends another.
    idle: HashMap<u64, usize>,
    /// A page that has been read, and the txids of the ancestors that must still go ahead of it.
    page: Vec<Fetched>,
    ancestors: BTreeSet<String>,
    /// How many failures there were before those ancestors.
    earlier_failures: usize,
    /// Those that the node no longer has.
    pub gone: BTreeSet<u64>,
    /// Those that it cannot read. Whoever imports what it gives counts its own failures here too.
    pub failures: Failures,
}

/// One record, or an ancestor that moves by itself. That has no id and no version.
pub struct Fetched {
    /// Its name on every node.
    pub id: u64,
    /// Which copy of it this is.
    pub version: u64,
    /// What an import takes.
    pub record: String,
    /// All that the node said of it.
    pub entry: Box<RawValue>,
    needs_ancestors: bool,
}

#[derive(Deserialize)]
struct Page {
    packages: Vec<Box<RawValue>>,
    total: usize,
}

impl Fetch {
    /// Asks for these, in about their order, and the idle ones in just that.
    pub fn new(listed: &[Listed]) -> Self {
        let kinds = listed.chunk_by(|a, b| a.is_idle() == b.is_idle());
        let parts = kinds.flat_map(|kind| kind.chunks(RECORDS_PER_FETCH)).rev();
        let parts = parts.map(|part| part.iter().map(|it| it.id).collect()).collect();
        let idle = listed.iter().filter(|it| it.is_idle()).map(|it| it.id).zip(0..).collect();
        let (page, ancestors, earlier_failures, gone, failures) = Default::default();
        Self { parts, idle, page, ancestors, earlier_failures, gone, failures }
    }

    /// As many as the node gives at once, or `None` when all are accounted for. Ancestors come before
    /// their records, so that a transfer which breaks off leaves no record without them.
    pub async fn next(&mut self, port: &impl Port) -> Result<Option<Vec<Fetched>>, CallError> {
        if self.page.is_empty() {
            let Some(page) = self.next_page(port).await? else { return Ok(None) };
            (self.page, self.earlier_failures) = (page, self.failures.count);
        }
        if self.ancestors.is_empty() {
            // With the record the nodes would look alike, and no repair would bring the ancestor again.
            if self.failures.count > self.earlier_failures {
                let stranded = self.page.extract_if(.., |it| it.needs_ancestors);
                stranded.for_each(|_| self.failures.note("an ancestor did not move"));
            }
            return Ok(Some(std::mem::take(&mut self.page)));
        }
        let txids = std::iter::from_fn(|| self.ancestors.pop_first());
        let params = Vec::from_iter(txids.take(ANCESTORS_PER_CALL).map(|txid| [txid]));
        let mut fetched = Vec::new();
        for reply in port.call_each("exportancestor", &params).await? {
            match reply.parse() {
                Ok(entry) => fetched.push(self.take(entry)?),
                Err(error) => self.failures.note(error),
            }
        }
        Ok(Some(fetched))
    }

    /// A page leaves out what does not fit, and what was repeated while it was being read. So the rest
    /// is asked for again, until the node's own count says that it has no more of them.
    async fn next_page(&mut self, port: &impl Port) -> Result<Option<Vec<Fetched>>, CallError> {
        let mut vain_tries = 0;
        while let Some(mut ids) = self.parts.pop() {
            let names: Vec<String> = ids.iter().map(|id| format!("{id:016x}")).collect();
            let mut query = json!([{"ids": names, "limit": ids.len(), "superseded": true}]);
            let is_idle = self.idle.contains_key(&ids[0]);
            // Marked as such, so that none comes to life if its bump does not arrive.
            if is_idle {
                query[0]["endings"] = true.into();
            }
            let page: Page = match ask(port, "listpackages", query).await {
                Err(CallError::Rpc(error)) if self.may_go_on_after(&error) => {
                    self.narrow_down(ids, error);
                    continue;
                }
                page => page?,
            };
            // The node has picked by an order of its own, so ask for as few as it gives whole.
            if page.total > page.packages.len() && ids.len() > 1 && is_idle {
                let count = (page.packages.len().min(ids.len()) / 2).max(1);
                self.parts.extend(ids.chunks(count).rev().map(Vec::from));
                continue;
            }
            let fetched = page.packages.into_iter().map(|entry| self.take(entry));
            let mut fetched = fetched.collect::<Result<Vec<_>, _>>()?;
            fetched.sort_by_key(|it| self.idle.get(&it.id));
            let given = BTreeSet::from_iter(fetched.iter().map(|it| it.id));
            ids.retain(|id| !given.contains(id));
            if page.total <= fetched.len() {
                self.gone.extend(ids.drain(..));
            }
            self.parts.extend(Some(ids).filter(|ids| !ids.is_empty()));
            if !fetched.is_empty() {
                return Ok(Some(fetched));
            }
            vain_tries += usize::from(page.total > 0);
            if vain_tries == MAX_VAIN_TRIES {
                return Err(CallError::Malformed("records are listed and never given".into()));
            }
        }
        Ok(None)
    }

    fn may_go_on_after(&self, error: &RpcError) -> bool {
        error.code == Code::Database as i32 && self.failures.count < MAX_UNREADABLE
    }

    /// One unreadable record fails its whole page.
    fn narrow_down(&mut self, mut ids: Vec<u64>, error: RpcError) {
        match ids.len() / 2 {
            0 => self.failures.note(error),
            middle => self.parts.extend([ids.split_off(middle), ids]),
        }
    }

    /// Reads an entry, and notes the ancestors that it names.
    fn take(&mut self, entry: Box<RawValue>) -> Result<Fetched, CallError> {
        #[derive(Deserialize)]
        struct Fields {
            #[serde(default, deserialize_with = "from_hex")]
            id: u64,
            #[serde(default, deserialize_with = "from_hex")]
            version: u64,
            record: String,
            #[serde(default)]
            ancestors: Vec<String>,
        }
        let Fields { id, version, record, ancestors } = serde_json::from_str(entry.get())?;
        let needs_ancestors = !ancestors.is_empty();
        self.ancestors.extend(ancestors);
        Ok(Fetched { id, version, record, entry, needs_ancestors })
    }
}

#[cfg(test)]
mod tests {
    use ferro_rpc::client::Reply;
    use serde::Serialize;

    use super::super::import;
    use super::*;

    /// Lists two records, of which the first names an ancestor. It is not ready for this one method.
    struct Flaky(&'static str);

    impl Port for Flaky {
        async fn call_each(
            &self,
            method: &str,
            _: &[impl Serialize + Sync],
        ) -> Result<Vec<Reply>, CallError> {
            let reply = match method {
                _ if method == self.0 => json!({"error": {"code": -28, "message": ""}}),
                "listpackages" => json!({"result": {"total": 2, "packages": [
                    {"id": "1", "record": "01", "ancestors": ["aa"]},
                    {"id": "2", "record": "02"},
                ]}}),
                _ => json!({"result": {"record": "00", "outcome": "saved"}}),
            };
            Ok(vec![serde_json::from_str(&reply.to_string())?])
        }
    }

    #[tokio::test]
    async fn a_record_stays_behind_if_one_of_its_ancestors_did_not_move() {
        let cases = [("", vec![1, 2]), ("exportancestor", vec![2]), ("importpackage", vec![2])];
        for (method, ids) in cases {
            let (port, mut fetch) = (Flaky(method), Fetch::new(&[]));
            fetch.parts.push([1, 2].into());
            let ancestors = fetch.next(&port).await.unwrap().unwrap();
            let ancestors = Vec::from_iter(ancestors.iter().map(|it| it.record.as_str()));
            import(&port, &ancestors, &mut fetch.failures).await.unwrap();
            let page = fetch.next(&port).await.unwrap().unwrap();
            assert_eq!(Vec::from_iter(page.iter().map(|it| it.id)), ids);
        }
    }
}
