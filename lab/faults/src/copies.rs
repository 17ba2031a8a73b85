//! Wallets that do what a gateway or an older wallet would: they stamp their calls, copy a record to
//! another node, or send a parent and its child one at a time.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use ferro_check::event::{Abandonment, Event, StaleCall};
use ferro_rpc::client::CallError;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::rivals::{FEE_SAT, Fight};
use crate::witness::{Witness, hex, is_acknowledgement};

const PERIOD: Duration = Duration::from_millis(100);
/// Long enough that a restart often falls between two steps.
const STEP_PAUSE: Duration = Duration::from_secs(2);

/// Starts such wallets at random nodes, and returns when the last has ended.
pub(crate) async fn run(witness: &Arc<Witness>, duration: Duration, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed.rotate_left(32));
    let (mut ticks, mut wallets) = (interval(PERIOD), JoinSet::new());
    for number in 0..duration.div_duration_f64(PERIOD) as u32 {
        ticks.tick().await;
        let [home, away] = [(); 2].map(|()| rng.random_range(0..witness.nodes.len()));
        let channel = Fight::new(seed, Fight::FIRST_COPY_NUMBER + number, home, away);
        let witness = witness.clone();
        wallets.spawn(async move {
            match number % 3 {
                0 => call_out_of_order(&witness, &channel).await,
                1 => copy(&witness, &channel).await,
                _ => send_singly(&witness, &channel).await,
            }
        });
    }
    wallets.join_all().await;
}

/// An abandonment and then a submission each come after a call with a later stamp, and so must
/// change nothing. Nor may an import of the record as it was before it was abandoned.
async fn call_out_of_order(witness: &Witness, channel: &Fight) -> Option<()> {
    let (node, package) = (channel.home, channel.close(0, 1, FEE_SAT));
    let (txid, stamp) = (package[1].txid(), UNIX_EPOCH.elapsed().ok()?.as_micros() as u64);
    let call = async |stamp: u64, call| {
        let replies = witness.nodes[node].client.stamped_batch(Some(&stamp.into()), [call]).await;
        match replies.ok()?.replies.pop()?.parse::<Value>() {
            Err(CallError::Rpc(error)) => Some(json!(error)),
            result => result.ok(),
        }
    };
    let submit = || ("submitpackage", json!([hex(&package), 0]));
    let abandon = || ("abandonpackage", json!([txid]));
    let call_too_late = async |later_sent_us, later_stamp, stale| {
        let later_saved_us = witness.now_us();
        sleep(STEP_PAUSE).await;
        let Some(reply) = call(later_stamp - 1, stale).await else { return };
        let stale = StaleCall { later_sent_us, later_saved_us, later_stamp, node, reply };
        witness.record(Event::Stale(stale));
    };

    let (sent_us, id) = (witness.now_us(), witness.note_sent(&package));
    let reply = call(stamp, submit()).await;
    witness.note_answer(id, node, txid, reply.clone());
    reply.filter(is_acknowledgement)?;
    call_too_late(sent_us, stamp, abandon()).await;
    let backup = export(witness, channel).await;

    let sent_us = witness.now_us();
    let ended = call(stamp + 2, abandon()).await.filter(Value::is_null).map(|_| true);
    let at_us = witness.now_us();
    witness.record(Event::Abandoned(Abandonment { sent_us, at_us, node, txid, ended }));
    ended?;
    call_too_late(sent_us, stamp + 2, submit()).await;
    witness.reply_to(node, "importpackage", json!([backup?])).await.map(drop)
}

/// The node that imports a record owes its package just as the first does.
async fn copy(witness: &Witness, channel: &Fight) -> Option<()> {
    let txid = channel.rescue(witness).await;
    let entry = export(witness, channel).await?;
    sleep(STEP_PAUSE).await;
    let id = witness.note_sent(&channel.close(0, 1, FEE_SAT));
    let reply = witness.reply_to(channel.away, "importpackage", json!([entry])).await;
    // An import's errors give no refusal, and promise nothing.
    witness.note_answer(id, channel.away, txid, reply.filter(|it| it["code"].is_null()));
    Some(())
}

/// The entry that the wallet's node lists for its rescue.
async fn export(witness: &Witness, channel: &Fight) -> Option<Value> {
    let filter = json!([{"txid": channel.close(0, 1, FEE_SAT)[1].txid()}]);
    witness.reply_to(channel.home, "listpackages", filter).await?["packages"].get(0).cloned()
}

/// The commitment pays no fee and is refused. Its child must then be judged and saved with it.
async fn send_singly(witness: &Witness, channel: &Fight) -> Option<()> {
    let (node, package) = (channel.home, channel.close(0, 1, FEE_SAT));
    let send = async |members: usize| {
        let (sent, id) = (&package[..members], witness.note_sent(&package[..members]));
        let params = json!([hex(sent).pop(), 0]);
        let reply = witness.reply_to(node, "sendrawtransaction", params).await;
        witness.note_answer(id, node, sent[members - 1].txid(), reply.clone());
        reply
    };
    let refused_us = witness.now_us();
    send(1).await?["data"]["shortfall_sat"].as_u64()?;
    sleep(STEP_PAUSE).await;
    let error = send(2).await?["code"].as_i64().map(|code| code as i32);
    witness.record(Event::Paired { refused_us, at_us: witness.now_us(), node, error });
    Some(())
}
