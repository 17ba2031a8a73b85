//! What to pay.

use std::time::Duration;

use ferro_node::{Confidence, Node, Unready};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::rpc::amount::Coins;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, when_ready};

const MAX_TARGET_BLOCKS: u32 = 1_008;
/// A restarted builder is healthy before its pool has refilled, and some wallets do not start without an estimate.
const WAIT_FOR_REFILL: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(100);

pub(super) const METHODS: &[Method] = &[Method {
    name: "estimatesmartfee",
    about: "Gives the feerate that should confirm a small package within `conf_target` blocks. This \
            node accepts it. Error -28 if restarted builders leave it nothing to go by for 10 s.",
    params: &[
        Param::required("conf_target", Kind::Number, "1 to 1008 blocks"),
        Param::optional(
            "estimate_mode",
            Kind::Text,
            "`economical`",
            "`economical` aims to be in time 4 times in 5, and `conservative` 19 times in 20",
        ),
    ],
    result: "`{feerate, blocks}`.",
    plan: estimatesmartfee,
}];

fn estimatesmartfee(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Estimate {
        feerate: Coins,
        blocks: u32,
    }
    let blocks = args.required("conf_target")?;
    if !(1..=MAX_TARGET_BLOCKS).contains(&blocks) {
        let range = format!("conf_target must be between 1 and {MAX_TARGET_BLOCKS}");
        return Err(Code::InvalidParameter.because(range));
    }
    let mode = args.optional::<String>("estimate_mode")?.map(|mode| mode.to_ascii_lowercase());
    let confidence = match mode.as_deref() {
        None | Some("unset" | "economical") => Confidence::Economical,
        Some("conservative") => Confidence::Conservative,
        Some(_) => {
            let choices = "estimate_mode must be unset, economical or conservative";
            return Err(Code::InvalidParameter.because(choices));
        }
    };
    let estimate = move |node: &Node| Ok(node.estimate_feerate(blocks as usize, confidence));
    Ok(Plan::task(move |backend| async move {
        let (node, until) = (&backend.questions[backend.role], Instant::now() + WAIT_FOR_REFILL);
        loop {
            match node.read(when_ready(estimate)).await?? {
                Ok(feerate) => {
                    let feerate = Coins::at_least_per_kvb(feerate);
                    return Answer::of(Estimate { feerate, blocks });
                }
                Err(Unready::Refilling) if Instant::now() < until => sleep(POLL_PERIOD).await,
                Err(why) => return Err(RpcError::not_ready(why)),
            }
        }
    }))
}
