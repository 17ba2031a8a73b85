//! `GET /events`: the members' events as one stream. One member alone may see a rival, so all are read.

use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::CallError;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::shared::Gateway;
use crate::view::{Health, View};

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// Reads one member's events whenever it is up.
pub async fn follow(gateway: Arc<Gateway>, member: usize) {
    let group = &gateway.group;
    loop {
        group.until(|view| view.all[member].is_up()).await;
        // What happened meanwhile is not asked for: others have told it, or `report_gaps` has.
        tokio::select! {
            _ = group.while_up(member, read_stream(&gateway, member)) => {}
            () = rejoin_once_caught_up(&gateway, member) => {}
        }
        group.update(member, |standing| standing.is_streaming = false);
        group.hurry.notify_waiters();
        sleep(RECONNECT_PAUSE).await;
    }
}

async fn read_stream(gateway: &Gateway, member: usize) -> Result<(), CallError> {
    let group = &gateway.group;
    let mut stream = group.client(member).events(None).await?;
    gateway.events.join(member);
    group.update(member, |standing| standing.is_streaming = true);
    loop {
        let (_, event): (_, Value) = stream.next().await?;
        let (height, lapse) = (event["height"].as_u64(), 2 * group.silence());
        // During an election, the member that seems to know best may be frozen or cut off. So the events of one
        // that has just lost its leader are kept until it is clear which of them is on its own.
        let is_clear = |view: &View| {
            counts(view, member, &event, lapse) || !view.all[member].was_in_step_within(lapse)
        };
        if !group.view(is_clear) {
            _ = timeout(lapse, group.until(is_clear)).await;
        }
        if let Some(height) = height {
            // The gateway may only be late for the block. A member that stays off the tip is no longer heard.
            let is_settled =
                |view: &View| has_block(view, member, height) || !view.is_heard(member);
            if !group.view(is_settled) {
                group.hurry.notify_waiters();
                if timeout(group.silence() * 2, group.until(is_settled)).await.is_err() {
                    // It has gone on to another branch, and is about to take this back.
                    group.note(|view| view.gaps += 1);
                    return Ok(());
                }
            }
        }
        let is_heard = group.view(|view| counts(view, member, &event, lapse));
        if is_heard && height.is_some() {
            group.note(|view| view.tip.map(|tip| view.show([tip; 2], tip.chainwork)));
        }
        gateway.events.tell(member, group.url(member), event, is_heard);
    }
}

/// A member that has been catching up has skipped some of what the others told.
async fn rejoin_once_caught_up(gateway: &Gateway, member: usize) {
    loop {
        gateway.group.until(|view| view.all[member].health <= Health::Recovering).await;
        gateway.group.until(|view| view.all[member].health > Health::Recovering).await;
        gateway.events.join(member);
    }
}

/// What the log brings is true whoever tells it. Just after an election, the only member that seems to be in step
/// may be the deposed leader, which never tells it. One that is out of step for over `lapse` would tell old news.
fn counts(view: &View, member: usize, event: &Value, lapse: Duration) -> bool {
    let is_logged = event["event"] == "saved" || event["event"] == "ended";
    view.is_heard(member) || is_logged && view.all[member].was_in_step_within(lapse)
}

fn has_block(view: &View, member: usize, height: u64) -> bool {
    view.is_on_tip(member) && view.tip.is_some_and(|tip| u64::from(tip.height) >= height)
}

/// Tells clients whenever they may have missed an event.
pub async fn report_gaps(gateway: Arc<Gateway>) {
    let mut known = gateway.group.view(|view| view.gaps);
    loop {
        gateway.group.until(|view| view.gaps != known).await;
        known = gateway.group.view(|view| view.gaps);
        gateway.events.tell_of_gap();
    }
}

/// A member that has had the last word on a package, and stays unheard, may never take it back.
pub async fn doubt_the_unheard(gateway: Arc<Gateway>) {
    let (group, mut before) = (&gateway.group, 0);
    loop {
        sleep(group.silence()).await;
        let unheard = group.view(|view| {
            (0..view.all.len()).filter(|member| !view.is_heard(*member)).map(|it| 1 << it).sum()
        });
        let silent = std::mem::replace(&mut before, unheard) & unheard;
        if silent != 0 {
            gateway.events.doubt(silent);
        }
    }
}
