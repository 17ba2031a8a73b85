//! A plugin that takes the place of Core Lightning's chain backend, and arms its penalties.
//!
//! `lightningd` reads the `chain` and sends each `broadcast` through a ferro `node`, which its `options` name. Each
//! revocation's penalty goes into the `store`, from which `arming` takes it to the node. `status` reports on it all.
//! `docs/lightning.md` is the guide, and `journal/core-lightning.md` has the reasons.

mod arming;
mod broadcast;
mod chain;
mod lightningd;
mod manifest;
mod node;
mod options;
mod status;
mod store;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use cln_plugin::Builder;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::DuplexStream;

use crate::arming::Work;
use crate::lightningd::Lightningd;
use crate::node::Node;
use crate::store::Store;

/// In `lightningd`'s directory for the network.
const STORE_FILE: &str = "ferro.redb";

/// What the calls and the background work share.
struct Backend {
    node: Node,
    lightningd: Lightningd,
    store: Store,
    work: Work,
}

type Plugin = cln_plugin::Plugin<Arc<Backend>>;

/// Serves `lightningd` on standard input and output, until it hangs up. It needs a runtime of several threads.
pub async fn run() -> anyhow::Result<()> {
    let (output, written) = tokio::io::duplex(manifest::PIPE_BYTES);
    // A task of its own, so that no write to the store holds up a reply.
    let secret = options::AUTH.name;
    let forwarding = tokio::spawn(manifest::forward(written, tokio::io::stdout(), secret));
    tokio::select! {
        end = serve(output) => end,
        Ok(Err(error)) = forwarding => Err(error),
    }
}

async fn serve(output: DuplexStream) -> anyhow::Result<()> {
    let builder = Builder::new(tokio::io::stdin(), output);
    let builder = (options::ALL.into_iter().fold(builder, Builder::option))
        .rpcmethod("getchaininfo", "Describe the chain", with(chain::info))
        .rpcmethod("getrawblockbyheight", "Get a block", with(chain::block))
        .rpcmethod("getutxout", "Get an unspent output", with(chain::coin))
        .rpcmethod("estimatefees", "Estimate feerates", with(chain::feerates))
        .rpcmethod("sendrawtransaction", "Broadcast a transaction", with(broadcast::send))
        .rpcmethod("ferro-status", "Show what is armed, queued and closing", with(status::report))
        .hook("commitment_revocation", with(arming::enqueue))
        .subscribe("block_added", async |plugin: Plugin, _| {
            plugin.state().work.look_for_closed_channels();
            Ok(())
        });
    let Some(configured) = builder.configure().await? else { return Ok(()) };
    let settings = configured.configuration();
    let dir = Path::new(&settings.lightning_dir);
    let file = dir.join(STORE_FILE);
    let backend = Arc::new(Backend {
        node: Node::new(options::client(dir, |option| configured.option(option))?).await?,
        lightningd: Lightningd::at(dir.join(&settings.rpc_file)),
        store: Store::open(&file).with_context(|| format!("cannot open {}", file.display()))?,
        work: Work::new(),
    });
    let plugin = configured.start(backend.clone()).await?;
    tokio::select! {
        // First, so that it listens before the end can be announced.
        biased;
        end = plugin.join() => end,
        () = arming::run(&backend) => Ok(()),
    }
}

type Answer = std::pin::Pin<Box<dyn Future<Output = anyhow::Result<Value>> + Send>>;

/// Gives `method` the backend and typed arguments, and puts every cause of its error in the reply.
fn with<A, F>(method: fn(Arc<Backend>, A) -> F) -> impl Fn(Plugin, Value) -> Answer
where
    A: DeserializeOwned + 'static,
    F: Future<Output = anyhow::Result<Value>> + Send + 'static,
{
    move |plugin, params| {
        let call = serde_json::from_value(params).map(|args| method(plugin.state().clone(), args));
        Box::pin(async { call?.await.map_err(|error| anyhow::anyhow!("{error:#}")) })
    }
}
