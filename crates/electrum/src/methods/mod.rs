//! The protocol's methods, versions 1.4 to 1.7. A client may call any of them in any of those versions.

mod broadcast;
mod call;
mod coins;
mod dry_run;
mod fees;
mod genesis;
mod headers;
mod outpoints;
mod scripts;
mod server;
mod transactions;

use ferro_rpc::error::{Code, RpcError};

pub use self::broadcast::{await_index, broadcast};
use self::call::json;
pub use self::call::{Call, Outcome};
use crate::index::{Index, ReadError};
use crate::output::Part;
use crate::session::Session;

/// Answers any call but a [`broadcast()`].
pub async fn answer(session: &mut Session<'_>, call: &Call) -> Result<Part, RpcError> {
    let (family, name) = call.method.rsplit_once('.').unwrap_or_default();
    let outcome = match (family, name) {
        ("blockchain.scripthash" | "blockchain.scriptpubkey", _) => {
            answer_of_script(session, call, name).await
        }
        ("blockchain.transaction", "get") => transactions::get(session.caller, call).await,
        _ => answer_in_one_piece(session, call).await.map(Part::from),
    };
    let is_new = call.has_whole_script() || family == "blockchain.outpoint";
    outcome.map_err(|error| match is_new && error.message == ReadError::TooLong.to_string() {
        true => RpcError { code: Code::HistoryTooLarge, ..error },
        false => error,
    })
}

async fn answer_of_script(
    session: &mut Session<'_>,
    call: &Call,
    name: &str,
) -> Result<Part, RpcError> {
    let caller = session.caller;
    let (list, field) = match name {
        "get_history" => (scripts::history(caller, call, Index::history).await?, "history"),
        "get_mempool" => (scripts::history(caller, call, Index::pooled).await?, "history"),
        "listunspent" => (coins::unspent(caller, call).await?.into(), "utxos"),
        "get_balance" => return coins::balance(caller, call).await.map(Part::from),
        "subscribe" => return scripts::subscribe(session, call).await.map(Part::from),
        "unsubscribe" => return scripts::unsubscribe(session, call).map(Part::from),
        _ => return Err(not_found(call)),
    };
    Ok(if call.has_whole_script() { list.into_field(field) } else { list })
}

async fn answer_in_one_piece(session: &mut Session<'_>, call: &Call) -> Outcome {
    let caller = session.caller;
    match call.method.as_str() {
        "blockchain.block.header" => headers::header(caller, call).await,
        "blockchain.block.headers" => headers::headers(session, call).await,
        "blockchain.headers.subscribe" => {
            headers::subscribe(session).await.inspect(|_| session.is_tip_in_reply = true)
        }
        "blockchain.outpoint.subscribe" => Box::pin(outpoints::subscribe(session, call)).await,
        "blockchain.outpoint.unsubscribe" => outpoints::unsubscribe(session, call),
        "blockchain.outpoint.get_status" => Box::pin(outpoints::status(caller, call)).await,
        "blockchain.transaction.testmempoolaccept" => dry_run::test(caller, call).await,
        "blockchain.transaction.get_merkle" => transactions::merkle(caller, call).await,
        "blockchain.transaction.id_from_pos" => transactions::id_from_pos(caller, call).await,
        "blockchain.estimatefee" => fees::estimate(caller, call).await,
        "blockchain.relayfee" => json(fees::floors(caller).await?.minrelaytxfee),
        "mempool.get_info" => json(fees::floors(caller).await?),
        "mempool.get_fee_histogram" => fees::histogram(caller).await,
        "mempool.recent" => fees::recent(caller).await,
        "server.version" => server::version(session, call),
        "server.features" => server::features(session),
        "server.banner" => json(server::SOFTWARE),
        "server.donation_address" => json(""),
        "server.peers.subscribe" => json([(); 0]),
        "server.add_peer" => json(false),
        "server.ping" => server::ping(session, call),
        _ => Err(not_found(call)),
    }
}

fn not_found(call: &Call) -> RpcError {
    Code::MethodNotFound.because(format!("Method not found: {:.80}", call.method))
}
