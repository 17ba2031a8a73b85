//! What to pay.

use ferro_node::Confidence;
use serde::Serialize;

use crate::rpc::amount::Coins;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan};

const MAX_TARGET_BLOCKS: u32 = 1_008;

pub(super) const METHODS: &[Method] = &[Method {
    name: "estimatesmartfee",
    about: "Gives the feerate that should confirm a small package within `conf_target` blocks. It \
            always has an answer, which this node accepts.",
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
    Ok(Plan::read(move |node| {
        let estimate = node.estimate_feerate(blocks as usize, confidence);
        let feerate = Coins::at_least_per_kvb(estimate.map_err(RpcError::not_ready)?);
        Answer::of(Estimate { feerate, blocks })
    }))
}
