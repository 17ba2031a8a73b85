//! Prints the transactions of one full block of peak traffic after another, each as a line of JSON.
//! `lab/tools/catch-up` makes a chain of them.

use std::io::{self, Write};
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::Tx;
use ferro_workload::{Footing, Profile, Terrain, Workload};

const BLOCK_VBYTES: u64 = 30_000_000;
/// For the last package, and the coinbase.
const SPARE_VBYTES: u64 = 200_000;

fn main() -> io::Result<()> {
    let profile = Profile::peak(3_000.0, Duration::from_secs(86_400));
    let terrain = Terrain {
        entry_nodes: (0..40).collect(),
        block_vbytes: BLOCK_VBYTES,
        block_interval: Some(Duration::from_secs(60)),
        pool_vbytes: 300_000_000,
    };
    let mut workload = Workload::new(&profile, &terrain, 0..profile.genesis_coins(), 52);
    let (mut block, mut vbytes) = (Vec::<Tx>::new(), 0);
    while let Some(submission) = workload.next() {
        let is_valid = submission.footing.required_refusal().is_none()
            && !matches!(submission.footing, Footing::Replaces(_));
        workload.handle_answer(submission.id, is_valid);
        if is_valid {
            vbytes += submission.txs.iter().map(|tx| u64::from(tx.vsize())).sum::<u64>();
            block.extend(submission.txs);
        }
        if vbytes + SPARE_VBYTES > BLOCK_VBYTES {
            block.iter().for_each(|tx| workload.handle_confirmed(&tx.txid()));
            let hexes = Vec::from_iter(block.drain(..).map(|tx| tx.bytes().to_lower_hex_string()));
            writeln!(io::stdout(), "[\"{}\"]", hexes.join("\",\""))?;
            vbytes = 0;
        }
    }
    Ok(())
}
