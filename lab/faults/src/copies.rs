//! Wallets that copy a record to another node, or send a parent and its child one at a time.

use std::sync::Arc;
use std::time::Duration;

use ferro_check::event::Event;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::rivals::{FEE_SAT, Fight};
use crate::witness::{Witness, hex};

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
            match number % 2 {
                0 => copy(&witness, &channel).await,
                _ => send_singly(&witness, &channel).await,
            }
        });
    }
    wallets.join_all().await;
}

/// The node that imports a record owes its package just as the first does.
async fn copy(witness: &Witness, channel: &Fight) -> Option<()> {
    let txid = channel.rescue(witness).await;
    let entry = export(witness, channel).await?;
    sleep(STEP_PAUSE).await;
    let id = witness.note_sent(&channel.close(0, 1, FEE_SAT));
    let reply = witness.reply_to(channel.away, "importpackage", json!([entry])).await;
    // An import's errors give no refusal, and promise nothing.
    witness.note_answer(id, channel.away, txid, reply.filter(|reply| reply["code"].is_null()));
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
