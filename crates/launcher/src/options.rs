//! The shape of a network.

use clap::ArgAction;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ferro_chain::SHOWN_GENESIS_COINS;
use ferro_daemon::config::{NetworkFile, Override};
use ferro_relay::peers;
use ferro_rpc::info::GROUP_SIZES;
use ferro_transport::Latency;
use ferro_wire::Contact;

use super::NetworkError;

/// Room for a million ordinary transactions, and some to spare.
const BUILDER_POOL_VBYTES: u64 = 300_000_000;

/// What can be chosen about a network. These are the flags of `ferro net up`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "network")]
pub struct Options {
    /// How many nodes, builders included
    #[arg(long, value_name = "N", default_value_t = Self::default().nodes)]
    pub nodes: usize,
    /// How many of the nodes make blocks
    #[arg(long, value_name = "B", default_value_t = Self::default().builders)]
    pub builders: usize,
    /// Make the last 3 or 5 relays a group, which shares its saved packages
    #[arg(long, value_name = "N")]
    pub group: Option<usize>,
    /// The time between blocks; 0 makes blocks only on request
    #[arg(long = "block-interval", value_name = "SECONDS")]
    #[arg(default_value_t = Self::default().block_interval_s)]
    pub block_interval_s: u32,
    /// The size of the largest block; 700000 keeps the pools full
    #[arg(long, value_name = "V", default_value_t = Self::default().block_vbytes)]
    pub block_vbytes: u64,
    /// The size of a relay's pool [default: 75000000]
    #[arg(long, value_name = "V")]
    pub pool_vbytes: Option<u64>,
    /// The size of a builder's pool [default: 300000000]
    #[arg(long, value_name = "V")]
    pub builder_pool_vbytes: Option<u64>,
    /// Gossip links that each node opens; more than 48 counts as 48
    #[arg(long, value_name = "K", default_value_t = Self::default().outbound)]
    pub outbound: usize,
    /// `world` delays every link as if the nodes sat in eight regions
    // It gains realistic times on one machine, which is no gain to measure. It is off because it only slows
    // the network. Turn it on when times are to be compared with the world's. See `journal/transport.md`.
    #[arg(long, default_value = "none")]
    #[arg(value_parser = either([("none", Latency::None), ("world", Latency::World)]))]
    pub latency: Latency,
    /// Whether `submitpackage` also goes straight to the builders
    #[arg(long, default_value = "on", action = ArgAction::Set)]
    #[arg(value_parser = on_or_off())]
    pub courier: bool,
    /// A further setting for every node, such as `peers.max_inbound=20`; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE")]
    pub overrides: Vec<Override>,
    /// Whether an Electrum server runs in front of the group, or else of the last node.
    #[arg(skip)]
    pub electrum: bool,
    /// Further settings for single nodes, by their places in the list.
    #[arg(skip)]
    pub exceptions: Vec<(usize, Override)>,
}

impl Options {
    pub(super) fn check(&self) -> Result<(), NetworkError> {
        let problem = if !(1..=self.nodes).contains(&self.builders) {
            "--builders must be at least 1, and at most --nodes"
        } else if self.outbound == 0 && self.builders < self.nodes {
            "--outbound must be at least 1, or the relays would have no links"
        } else if self.group.is_some_and(|members| !GROUP_SIZES.contains(&members)) {
            "--group must be 3 or 5"
        } else if self.group.is_some_and(|members| members > self.nodes - self.builders) {
            "--group takes relays, so --nodes must be at least --builders and --group together"
        } else {
            return Ok(());
        };
        Err(NetworkError::Options(problem.to_owned()))
    }

    /// What these options put into the network file.
    pub(super) fn network_file(&self) -> NetworkFile {
        let Self { block_vbytes, block_interval_s, latency, .. } = *self;
        let genesis_coins = self.electrum.then_some(SHOWN_GENESIS_COINS);
        NetworkFile {
            block_vbytes,
            block_interval_s,
            genesis_coins,
            latency,
            ..NetworkFile::default()
        }
    }

    /// What these options put into the file of a builder or a relay.
    pub(super) fn node_settings(&self, is_builder: bool) -> Result<toml::Table, NetworkError> {
        let number = |value: u64| i64::try_from(value).unwrap_or(i64::MAX);
        let pool_vbytes = if is_builder {
            self.builder_pool_vbytes.or(Some(BUILDER_POOL_VBYTES))
        } else {
            self.pool_vbytes
        };
        let chosen = [
            Some(Override::new(
                "peers.outbound",
                number(self.outbound.min(peers::MAX_OUTBOUND) as u64),
            )),
            pool_vbytes.map(|vbytes| Override::new("pool.max_vbytes", number(vbytes))),
            (!self.courier).then(|| Override::new("courier.enabled", false)),
        ];
        let mut table = toml::Table::new();
        for setting in chosen.iter().flatten().chain(&self.overrides) {
            setting.apply(&mut table)?;
        }
        Ok(table)
    }
}

impl Default for Options {
    fn default() -> Self {
        let network = NetworkFile::default();
        Self {
            nodes: 8,
            builders: 1,
            group: None,
            block_interval_s: network.block_interval_s,
            block_vbytes: network.block_vbytes,
            pool_vbytes: None,
            builder_pool_vbytes: None,
            outbound: <peers::Settings>::default().outbound,
            latency: network.latency,
            courier: true,
            overrides: Vec::new(),
            electrum: false,
            exceptions: Vec::new(),
        }
    }
}

/// What makes a node one of the group of `members`.
pub(super) fn group_setting(members: &[Contact]) -> Override {
    Override::new("group.members", Vec::from_iter(members.iter().map(Contact::to_string)))
}

/// Parses the value of a flag such as `--courier`.
pub fn on_or_off() -> impl TypedValueParser<Value = bool> {
    either([("on", true), ("off", false)])
}

/// Parses one of two words.
fn either<T: Copy + Send + Sync + 'static>(
    [(word, value), (other_word, other)]: [(&'static str, T); 2],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new([word, other_word])
        .map(move |given| if given == word { value } else { other })
}
