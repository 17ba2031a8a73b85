//! What to pay, read from the pool as it is now.

use ferro_pool::Pool;
use serde::Serialize;

use crate::rpc::amount::Coins;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::plan::{Answer, Plan};
use crate::rpc::table::{Kind, Method, Param};

const MAX_TARGET_BLOCKS: u32 = 1_008;
/// To outrank the last chunk that fits is no use unless there is room, so this much is left free
/// for the caller's own package.
const OWN_VBYTES: u64 = 1_000;

pub(super) const METHODS: &[Method] = &[Method {
    name: "estimatesmartfee",
    about: "Gives the feerate that would put a small package within the next `conf_target` blocks \
            of this pool, and never less than the floor. It keeps no history, so it always has an \
            answer, and it cannot foresee better payers.",
    params: &[
        Param::required("conf_target", Kind::Number, "1 to 1008 blocks"),
        Param::optional(
            "estimate_mode",
            Kind::Text,
            "`economical`",
            "`conservative` leaves half of those blocks to what has yet to arrive",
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
    let percent = match mode.as_deref() {
        None | Some("unset" | "economical") => 100,
        Some("conservative") => 50,
        Some(_) => {
            let choices = "estimate_mode must be unset, economical or conservative";
            return Err(Code::InvalidParameter.because(choices));
        }
    };
    Ok(Plan::long_read(move |node| {
        let room_vbytes = node.chain().params().template_vbytes() * u64::from(blocks);
        let depth_vbytes = (room_vbytes * percent / 100).saturating_sub(OWN_VBYTES);
        Answer::of(Estimate { feerate: feerate_within(node.pool(), depth_vbytes), blocks })
    }))
}

/// The least feerate that is admitted, and has at most `depth_vbytes` ahead of it.
fn feerate_within(pool: &Pool, depth_vbytes: u64) -> Coins {
    let floor = Coins::at_least_per_kvb(pool.floor());
    if pool.totals().vbytes <= depth_vbytes {
        return floor;
    }
    let mut ahead_vbytes = 0;
    let to_beat = pool.chunks().map(|chunk| chunk.feerate()).find(|chunk| {
        ahead_vbytes += u64::from(chunk.size);
        ahead_vbytes > depth_vbytes
    });
    to_beat.map_or(floor, |chunk| floor.max(Coins(Coins::per_kvb(chunk).0.saturating_add(1))))
}
