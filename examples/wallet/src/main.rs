//! ```text
//! ferro net up --dir net --nodes 4 --builders 3 --block-interval 0 &
//! cargo run -p ferro-wallet-example -- net
//! ```

use anyhow::Context;

fn main() -> anyhow::Result<()> {
    let directory = std::env::args().nth(1).context("name the directory of `ferro net up`")?;
    ferro_wallet_example::run(directory.as_ref(), &mut std::io::stdout())
}
