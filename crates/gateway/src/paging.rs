//! Keeps a listing of saved packages at the node that gave its first page.
//!
//! Each node ranks a record by its own pool at the moment of saving, so a cursor marks a place only in that
//! node's order. The gateway keeps no state, and so writes the node's run into the cursor.

use ferro_rpc::error::{Code, RpcError};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::nodes::{Call, Outcome, Standing};
use crate::reads::{Reader, no_node};

/// No entry has such a field.
const NEXT: &str = r#""next":""#;

/// Answers `listpackages`.
pub async fn list(reader: &Reader, call: &Call) -> Outcome {
    // Taken first, so that a page is never put down to a later run than its own.
    let runs = runs_of(reader);
    let (call, run) = split(call);
    let find = |runs: &[String], run: &String| runs.iter().position(|it| it == run);
    let only = run.as_ref().map(|run| find(&runs, run).ok_or_else(ended)).transpose()?;
    let Some(reading) = reader.reading(&[call], only).await else {
        return Err(if run.is_some() { unavailable() } else { no_node() });
    };
    let node = reading.node;
    if run.is_some_and(|run| runs_of(reader)[node] != run) {
        return Err(ended());
    }
    let page = reader.show(reading).remove(0)?;
    let Some(at) = page.get().rfind(NEXT) else { return Ok(page) };
    let mut text = String::from(Box::<str>::from(page));
    text.insert_str(at + NEXT.len(), &format!("{}.", runs[node]));
    Ok(RawValue::from_string(text).expect("a string has gained some digits"))
}

fn runs_of(reader: &Reader) -> Vec<String> {
    let run = |it: &Standing| it.identity.filter(|_| !it.is_twin).map(|it| format!("{:x}", it.run));
    reader.nodes.view(|view| view.all.iter().map(|it| run(it).unwrap_or("-".into())).collect())
}

/// The call as a node takes it, and the run that its cursor names.
fn split(call: &Call) -> (Call, Option<String>) {
    let parts = || {
        let mut params: Value = serde_json::from_str(call.params.as_ref()?.get()).ok()?;
        let places = ["/0/after", "/options/after", "/args/0/after"];
        let path = places.into_iter().find(|it| params.pointer(it).is_some())?;
        let after = params.pointer_mut(path)?;
        let (run, cursor) = after.as_str()?.split_once('.')?;
        let (run, cursor) = (run.to_owned(), cursor.into());
        *after = cursor;
        Some((Call { role: call.role, ..Call::new(&call.method, params) }, Some(run)))
    };
    parts().unwrap_or_else(|| (call.clone(), None))
}

fn ended() -> RpcError {
    Code::InvalidParameter.because(
        "`after` is from a node that has restarted or is unknown here: list from the start",
    )
}

fn unavailable() -> RpcError {
    Code::NotReady
        .because("The node that gave the earlier pages cannot answer: wait, or list from the start")
}
