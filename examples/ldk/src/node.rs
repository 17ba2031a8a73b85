//! LDK's parts, wired together as usual. Only [`LightningNode::config`] matters to ferro.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::time::UNIX_EPOCH;

use anyhow::{Context, anyhow, ensure};
use bitcoin::secp256k1::{PublicKey, SecretKey};
use bitcoin::{Amount, Network, TxOut};
use lightning::chain::chaininterface::{ConfirmationTarget, FeeEstimator};
use lightning::chain::{Filter, chainmonitor};
use lightning::events::{Event, EventsProvider, FundingInfo};
use lightning::ln::channelmanager::{ChainParameters, SimpleArcChannelManager};
use lightning::ln::peer_handler::{self, IgnoringMessageHandler, MessageHandler};
use lightning::onion_message::messenger::DefaultMessageRouter;
use lightning::routing::gossip::NetworkGraph;
use lightning::routing::router::DefaultRouter;
use lightning::routing::scoring::ProbabilisticScorer;
use lightning::sign::{EntropySource, InMemorySigner, KeysManager, NodeSigner};
use lightning::util::config::UserConfig;
use lightning::util::logger::{Logger, Record};
use lightning_block_sync::poll::{ChainPoller, ChainTip, Validate};
use lightning_block_sync::{BlockSource, SpvClient, UnboundedCache, init};
use lightning_net_tokio::SocketDescriptor;
use tokio::net::TcpListener;

use crate::{Bumper, Ferro, Store, Submission, Sweeper, Tower, Wallet};

type ChainMonitor = chainmonitor::ChainMonitor<
    InMemorySigner,
    Arc<dyn Filter + Send + Sync>,
    Arc<Ferro>,
    Arc<Ferro>,
    Arc<Log>,
    Arc<Store>,
    Arc<KeysManager>,
>;
type ChannelManager = SimpleArcChannelManager<ChainMonitor, Ferro, Ferro, Log>;
type PeerManager = peer_handler::PeerManager<
    SocketDescriptor,
    Arc<ChannelManager>,
    IgnoringMessageHandler,
    IgnoringMessageHandler,
    Arc<Log>,
    IgnoringMessageHandler,
    Arc<KeysManager>,
    Arc<ChainMonitor>,
>;

/// A node that accepts every channel and payment. It does nothing between calls to [`Self::step`],
/// and it does not reload its state after a restart.
pub struct LightningNode {
    /// Opens channels, pays, and closes.
    pub channels: Arc<ChannelManager>,
    /// Watches the chain for each channel.
    pub monitors: Arc<ChainMonitor>,
    /// The channels' keys.
    pub keys: Arc<KeysManager>,
    /// Funds channels, pays for closes, and receives what they return.
    pub wallet: Arc<Wallet>,
    /// Where it listens for other Lightning nodes.
    pub address: SocketAddr,
    ferro: Arc<Ferro>,
    peers: Arc<PeerManager>,
    bumper: Bumper,
    sweeper: Sweeper,
    headers: UnboundedCache,
    /// Requests for fundings that wait for the change of an earlier one.
    unfunded: Vec<Event>,
}

impl LightningNode {
    /// Starts at ferro's present tip, with no channels, and writes its monitors under `dir`.
    pub async fn start(ferro: Ferro, seed: [u8; 32], dir: PathBuf) -> anyhow::Result<Self> {
        let (ferro, log, now) = (Arc::new(ferro), Arc::new(Log), UNIX_EPOCH.elapsed()?);
        let unix_s = now.as_secs().try_into()?;
        let tip = init::validate_best_block_header(ferro.rpc()).await.map_err(|e| e.into_inner());
        let tip = tip.map_err(anyhow::Error::from_boxed)?;
        let keys = Arc::new(KeysManager::new(&seed, now.as_secs(), now.subsec_nanos(), true));
        let wallet = Arc::new(Wallet::new(SecretKey::from_slice(&seed)?));

        let monitors = Arc::new(ChainMonitor::new(
            None,
            ferro.clone(),
            log.clone(),
            ferro.clone(),
            Arc::new(Store::new(dir, Tower::new(ferro.clone(), wallet.script()))),
            keys.clone(),
            keys.get_peer_storage_key(),
        ));
        let graph = Arc::new(NetworkGraph::new(Network::Regtest, log.clone()));
        let scorer = ProbabilisticScorer::new(Default::default(), graph.clone(), log.clone());
        let scorer = Arc::new(RwLock::new(scorer));
        let router = DefaultRouter::new(
            graph.clone(),
            log.clone(),
            keys.clone(),
            scorer,
            Default::default(),
        );
        let channels = Arc::new(ChannelManager::new(
            ferro.clone(),
            monitors.clone(),
            ferro.clone(),
            Arc::new(router),
            Arc::new(DefaultMessageRouter::new(graph, keys.clone())),
            log.clone(),
            keys.clone(),
            keys.clone(),
            keys.clone(),
            Self::config(),
            ChainParameters { network: Network::Regtest, best_block: tip.to_best_block() },
            unix_s,
        ));
        let handlers = MessageHandler {
            chan_handler: channels.clone(),
            route_handler: IgnoringMessageHandler {},
            onion_message_handler: IgnoringMessageHandler {},
            custom_message_handler: IgnoringMessageHandler {},
            send_only_message_handler: monitors.clone(),
        };
        let entropy = keys.get_secure_random_bytes();
        let peers = Arc::new(PeerManager::new(handlers, unix_s, &entropy, log, keys.clone()));

        let address = listen(peers.clone()).await?;
        let bumper = Bumper::new(ferro.clone(), wallet.clone(), keys.clone());
        // If this block loses a fork, the node that we ask later may never have had it.
        let headers = UnboundedCache::from([(tip.to_best_block().block_hash, tip)]);
        let sweeper = Sweeper::new(ferro.clone(), wallet.clone(), keys.clone());
        Ok(Self {
            channels,
            monitors,
            keys,
            wallet,
            address,
            ferro,
            peers,
            bumper,
            sweeper,
            headers,
            unfunded: Vec::new(),
        })
    }

    /// Zero-fee commitments are off by default, and need inbound channels to be accepted by hand.
    fn config() -> UserConfig {
        let mut config = UserConfig::default();
        config.channel_handshake_config.negotiate_anchor_zero_fee_commitments = true;
        config.manually_accept_inbound_channels = true;
        config
    }

    /// Dials another Lightning node.
    pub async fn connect(&self, id: PublicKey, address: SocketAddr) -> anyhow::Result<()> {
        let connection = lightning_net_tokio::connect_outbound(self.peers.clone(), id, address);
        tokio::spawn(connection.await.context("the peer cannot be reached")?);
        Ok(())
    }

    /// Follows the chain, acts on LDK's events, and submits what LDK has broadcast.
    pub async fn step(&mut self) -> anyhow::Result<Vec<Submission>> {
        let old_tip = self.channels.current_best_block();
        // A gateway that cannot answer a read may still carry a package, so errors wait for the end.
        let (estimated, followed) = (self.ferro.refresh_feerate().await, self.follow_chain().await);

        self.channels.process_pending_htlc_forwards();
        let events = RefCell::new(std::mem::take(&mut self.unfunded));
        let collect = |event| {
            events.borrow_mut().push(event);
            Ok(())
        };
        self.channels.process_pending_events(&collect);
        self.monitors.process_pending_events(&collect);
        for event in events.into_inner() {
            // LDK gives each event once, and any peer can make one fail by withdrawing its request.
            if let Err(error) = self.handle(event) {
                tracing::warn!(%error, "cannot act on an event");
            }
        }
        let confirmed = self.confirm_writes();
        self.peers.process_events();
        let tip = self.channels.current_best_block();
        self.sweeper.broadcast(tip.block_hash);
        if tip != old_tip {
            self.ferro.retry_refused();
        }

        let submissions = self.ferro.flush().await;
        submissions.iter().for_each(|submission| self.sweeper.note(submission));
        submissions.iter().for_each(|submission| self.bumper.outbid(submission));
        let armed = self.ferro.flush_justice().await;
        estimated.and(followed).and(confirmed).and(armed).map(|()| submissions)
    }

    async fn follow_chain(&mut self) -> anyhow::Result<()> {
        let lightning = (&*self.monitors, &*self.channels);
        let listeners = (&*self.wallet, &lightning);
        // A poll can fail half way, so only the listeners know how far they have come.
        let seen = self.channels.current_best_block();
        let from = match self.headers.get(&seen.block_hash) {
            Some(header) => *header,
            None => {
                let header = self.ferro.rpc().get_header(&seen.block_hash, Some(seen.height)).await;
                let header = header.and_then(|header| header.validate(seen.block_hash));
                header.map_err(|error| anyhow!("{error:?}"))?
            }
        };
        let poller = ChainPoller::new(self.ferro.rpc(), Network::Regtest);
        let mut client = SpvClient::new(from, poller, &mut self.headers, &listeners);
        let (tip, _) = client.poll_best_tip().await.map_err(|error| anyhow!("{error:?}"))?;
        if let ChainTip::Better(tip) = tip {
            let is_there = self.channels.current_best_block() == tip.to_best_block();
            ensure!(is_there, "a block could not be fetched");
        }
        Ok(())
    }

    /// Call this only after the events: they close any channel whose funding a block has spent, so
    /// confirming a write cannot resume it.
    fn confirm_writes(&self) -> anyhow::Result<()> {
        for (channel, updates) in self.monitors.list_pending_monitor_updates() {
            let confirm = |update| self.monitors.channel_monitor_updated(channel, update);
            updates.into_iter().try_for_each(confirm).map_err(|error| anyhow!("{error:?}"))?;
        }
        Ok(())
    }

    fn handle(&mut self, event: Event) -> anyhow::Result<()> {
        let sat_per_kw =
            self.ferro.get_est_sat_per_1000_weight(ConfirmationTarget::OutputSpendingFee);
        match event {
            Event::BumpTransaction(bump) => self.bumper.handle(bump),
            Event::OpenChannelRequest { temporary_channel_id, counterparty_node_id, .. } => self
                .channels
                .accept_inbound_channel(&temporary_channel_id, &counterparty_node_id, 0, None)
                .map_err(|error| anyhow!("{error:?}"))?,
            Event::FundingGenerationReady {
                temporary_channel_id: channel,
                counterparty_node_id: peer,
                channel_value_satoshis,
                ref output_script,
                ..
            } => {
                let value = Amount::from_sat(channel_value_satoshis);
                let output = TxOut { value, script_pubkey: output_script.clone() };
                match self.wallet.fund(output, sat_per_kw) {
                    Ok(funding) => (self.channels)
                        .funding_transaction_generated(channel, peer, funding.clone())
                        .inspect_err(|_| self.wallet.release(funding.compute_txid()))
                        .map_err(|error| anyhow!("{error:?}"))?,
                    Err(_) if self.wallet.is_funding() => self.unfunded.push(event),
                    Err(error) => return Err(error),
                }
            }
            Event::DiscardFunding { funding_info, .. } => self.wallet.release(match funding_info {
                FundingInfo::Tx { transaction } => transaction.compute_txid(),
                FundingInfo::OutPoint { outpoint } => outpoint.txid,
            }),
            Event::PaymentClaimable { purpose, .. } => {
                self.channels.claim_funds(purpose.preimage().context("an unknown payment")?);
            }
            Event::SpendableOutputs { outputs, .. } => self.sweeper.add(outputs),
            _ => {}
        }
        Ok(())
    }
}

async fn listen(peers: Arc<PeerManager>) -> anyhow::Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok(stream) = listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            tokio::spawn(lightning_net_tokio::setup_inbound(peers.clone(), stream));
        }
    });
    Ok(address)
}

/// Passes LDK's log to `tracing`.
pub struct Log;

impl Logger for Log {
    fn log(&self, record: Record) {
        tracing::debug!(level = %record.level, module = record.module_path, "{}", record.args);
    }
}
