//! The protocol's methods, versions 1.4 to 1.6. A client may call any of them in any of those versions.

mod broadcast;
mod call;
mod coins;
mod fees;
mod genesis;
mod headers;
mod scripts;
mod server;
mod transactions;

use ferro_rpc::error::{Code, RpcError};

pub use self::broadcast::{await_index, broadcast};
use self::call::json;
pub use self::call::{Call, Outcome};
use crate::index::Index;
use crate::output::Part;
use crate::session::Session;

/// Answers any call but a [`broadcast()`].
pub async fn answer(session: &mut Session<'_>, call: &Call) -> Result<Part, RpcError> {
    let caller = session.caller;
    match call.method.as_str() {
        "blockchain.scripthash.get_history" => scripts::history(caller, call, Index::history).await,
        "blockchain.scripthash.get_mempool" => scripts::history(caller, call, Index::pooled).await,
        "blockchain.transaction.get" => transactions::get(caller, call).await,
        _ => answer_in_one_piece(session, call).await.map(Part::from),
    }
}

async fn answer_in_one_piece(session: &mut Session<'_>, call: &Call) -> Outcome {
    let caller = session.caller;
    match call.method.as_str() {
        "blockchain.block.header" => headers::header(caller, call).await,
        "blockchain.block.headers" => headers::headers(session, call).await,
        "blockchain.headers.subscribe" => {
            headers::subscribe(session).await.inspect(|_| session.is_tip_in_reply = true)
        }
        "blockchain.scripthash.subscribe" => scripts::subscribe(session, call).await,
        "blockchain.scripthash.unsubscribe" => scripts::unsubscribe(session, call),
        "blockchain.scripthash.get_balance" => coins::balance(caller, call).await,
        "blockchain.scripthash.listunspent" => coins::unspent(caller, call).await,
        "blockchain.transaction.get_merkle" => transactions::merkle(caller, call).await,
        "blockchain.transaction.id_from_pos" => transactions::id_from_pos(caller, call).await,
        "blockchain.estimatefee" => fees::estimate(caller, call).await,
        "blockchain.relayfee" => json(fees::floors(caller).await?.minrelaytxfee),
        "mempool.get_info" => json(fees::floors(caller).await?),
        "mempool.get_fee_histogram" => fees::histogram(caller).await,
        "server.version" => server::version(session, call),
        "server.features" => server::features(),
        "server.banner" => json(server::SOFTWARE),
        "server.donation_address" => json(""),
        "server.peers.subscribe" => json([(); 0]),
        "server.add_peer" => json(false),
        "server.ping" => json(()),
        unknown => Err(Code::MethodNotFound.because(format!("Method not found: {unknown:.80}"))),
    }
}
