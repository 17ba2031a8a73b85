//! `ferro gateway`: one address in front of several nodes.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use ferro_gateway::{Config, NodeAddress};
use ferro_rpc::accounts::Accounts;
use ferro_rpc::auth::Role;
use ferro_rpc::client::CallError;
use ferro_rpc::tls::{CertificateFiles, Trust};
use futures_util::future::join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Enough for peak traffic. A gateway shares its machine with a wallet.
const THREADS: usize = 2;
const CHECK_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The gateway's settings; docs/gateway.toml explains them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Check the settings, try each node's certificate and password, and exit. A node that is down is no failure
    #[arg(long)]
    check: bool,
    /// With --check, call no node
    #[arg(long, requires = "check")]
    offline: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    if args.check {
        return check(&config, args.offline);
    }
    let _logs = ferro_daemon::start_logs(&config.log, config.log_json)?;
    ferro_daemon::raise_file_limit();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    runtime.block_on(async {
        ferro_daemon::ignore_harmless_signals()?;
        let stopping = CancellationToken::new();
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let (mut signals, stopping) = (signal(kind)?, stopping.clone());
            tokio::spawn(async move {
                signals.recv().await;
                stopping.cancel();
            });
        }
        ferro_gateway::run(config, stopping).await
    })?;
    Ok(ExitCode::SUCCESS)
}

fn check(config: &Config, is_offline: bool) -> anyhow::Result<ExitCode> {
    config.tls.iter().try_for_each(CertificateFiles::check)?;
    config.accounts.iter().try_for_each(|it| Accounts::check(it, &config.taken_passwords()))?;
    let trust = Trust::authorities(config.ca.as_deref())?;
    let nodes = if is_offline { &[][..] } else { &config.nodes };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let roles = runtime.block_on(join_all(nodes.iter().map(|node| best_role(node, &trust))));
    let mut code = ExitCode::SUCCESS;
    for (NodeAddress { rpc, .. }, role) in nodes.iter().zip(roles) {
        let mut fail = |problem: &str| {
            eprintln!("error: {rpc}: {problem}");
            code = ExitCode::FAILURE;
        };
        match role {
            Ok(Ok(Role::Operator)) => println!("{rpc}: ok"),
            Ok(Ok(_)) if config.accounts.is_some() => {
                fail("`accounts` need this node's `rpc.auth`")
            }
            Ok(Ok(_)) => println!("{rpc}: ok for wallets. Backups would need its `rpc.auth`"),
            Ok(Err(problem)) => fail(problem),
            Err(error) if error.node_is_down() || error == CallError::TimedOut => {
                eprintln!("warning: {rpc} was not checked: {error}");
            }
            Err(error) => fail(&error.to_string()),
        }
    }
    Ok(code)
}

/// The role that the node gives the gateway, or why it is of no use.
async fn best_role(
    node: &NodeAddress,
    trust: &Trust,
) -> Result<Result<Role, &'static str>, CallError> {
    let client = node.client(trust)?.with_timeout(CHECK_PATIENCE);
    for role in [Role::Operator, Role::Wallet] {
        match client.clone().with_role(role).routed_batch(None, [("uptime", ())]).await {
            Ok(replies) if replies.committed.is_none() => {
                return Ok(Err("this is no node, and may be a gateway"));
            }
            Err(CallError::Http(status, _)) if status == 403 => {}
            outcome => return outcome.map(|_| Ok(role)),
        }
    }
    Ok(Err("this password's role cannot save packages: give its `rpc.wallet_auth` or `rpc.auth`"))
}
