//! What to pay, read from the pool as it is now.

use std::ops::ControlFlow;

use ferro_chain::{BlockHash, ChainView};
use ferro_pool::{ChunkCursor, Pool};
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
/// How far one trip to the main loop walks. A scarce block is within the first.
const CHUNKS_PER_SLICE: usize = 8_192;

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
    Ok(Plan::sliced(Walk::default(), move |node, walk| {
        let walk = walk.at(node.chain().tip().hash);
        let room_vbytes = node.chain().params().template_vbytes() * u64::from(blocks);
        let depth_vbytes = (room_vbytes * percent / 100).saturating_sub(OWN_VBYTES);
        let step = walk.toward(node.pool(), depth_vbytes);
        step.map_break(|feerate| Answer::of(Estimate { feerate, blocks }))
    }))
}

/// A walk down the pool's chunks, best first.
#[derive(Default)]
struct Walk {
    tip: Option<BlockHash>,
    place: ChunkCursor,
    ahead_vbytes: u64,
}

impl Walk {
    /// Starts over if the tip has moved, since a block takes away what has been counted.
    fn at(self, tip: BlockHash) -> Self {
        if self.tip == Some(tip) { self } else { Self { tip: Some(tip), ..Self::default() } }
    }

    /// Ends with the least feerate that is admitted, and has at most `depth_vbytes` ahead of it.
    fn toward(mut self, pool: &Pool, depth_vbytes: u64) -> ControlFlow<Coins, Self> {
        let floor = Coins::at_least_per_kvb(pool.floor());
        if pool.totals().vbytes <= depth_vbytes {
            return ControlFlow::Break(floor);
        }
        for (walked, chunk) in pool.chunks_after(self.place).enumerate() {
            if walked == CHUNKS_PER_SLICE {
                return ControlFlow::Continue(self);
            }
            self.place = chunk.cursor();
            self.ahead_vbytes += u64::from(chunk.feerate().size);
            if self.ahead_vbytes > depth_vbytes {
                let Coins(to_beat) = Coins::per_kvb(chunk.feerate());
                return ControlFlow::Break(floor.max(Coins(to_beat.saturating_add(1))));
            }
        }
        ControlFlow::Break(floor)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn a_walk_starts_over_on_a_new_tip() {
        let [old, new] = [0, 1].map(|byte| BlockHash::from_byte_array([byte; 32]));
        let walk = Walk { ahead_vbytes: 7, ..Walk::default().at(old) }.at(old);
        assert_eq!(walk.ahead_vbytes, 7);
        assert_eq!(walk.at(new).ahead_vbytes, 0);
    }
}
