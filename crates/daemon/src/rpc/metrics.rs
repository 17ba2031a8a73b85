//! `GET /metrics`, in Prometheus' text format.
//!
//! The node keeps plain totals and knows nothing of Prometheus. A scrape copies them at one
//! moment, and gives them their names here.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use ferro_node::{GroupRole, LadderVerdict, Node, Reply, SavedReply};
use ferro_pool::Reason;
use ferro_relay::Direction;
use ferro_relay::gossip::PassCause;
use ferro_rpc::auth::Role;
use ferro_rpc::version;
use ferro_wire::Purpose;
use prometheus::core::Collector;
use prometheus::{
    CounterVec, GaugeVec, Histogram, HistogramOpts, IntCounterVec, Opts, Registry, TEXT_FORMAT,
    TextEncoder, proto,
};
use rustix::time::{ClockId, clock_gettime};

use super::Backend;
use super::amount::sat_per_vbyte;
use super::health::Health;
use super::health::saving_troubles;
use super::status::DiskUse;
use crate::Gauges;
use crate::gauges::TurnTimes;

const LATENCY_BUCKETS_S: [f64; 11] = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1., 5.];
/// Keeps a scrape short at a watchtower, whose cheapest packages no builder is expected to hold.
const WATCHED_PACKAGES: usize = 1_024;

/// What clients' submissions came to.
pub(super) struct Submissions {
    results: IntCounterVec,
    latency: Histogram,
}

impl Submissions {
    pub fn new() -> Self {
        let results =
            Opts::new("ferro_submissions_total", "Packages from clients, by their answer.");
        let results = IntCounterVec::new(results, &["result"]).expect("valid names");
        // A series that starts at zero lets an alert see its first increase.
        for result in Reason::ALL.iter().map(|reason| reason.as_str()).chain(["success"]) {
            results.with_label_values(&[result]);
        }
        let latency = HistogramOpts::new(
            "ferro_submission_duration_seconds",
            "Time to judge and save a client's package.",
        );
        let latency = Histogram::with_opts(latency.buckets(LATENCY_BUCKETS_S.into()));
        Self { results, latency: latency.expect("valid buckets") }
    }

    pub fn record(&self, reply: &Reply, role: Role, took: Duration) {
        if let Reply::Saved(SavedReply::Unsaved) = reply {
            return self.results.with_label_values(&["stranger-unsaved"]).inc();
        }
        let (Reply::Saved(SavedReply::Judged(verdict))
        | Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict { verdict, .. })))) = reply
        else {
            return;
        };
        let result = match verdict.as_ref().map_err(|refusal| refusal.reason) {
            Ok(_) => "success",
            Err(_) if verdict.as_ref().is_err_and(|it| it.is_own_quota) => "account-quota-full",
            // Anybody can fill the strangers' quota, and `storage-failed` pages the operator.
            Err(Reason::StorageFailed) if role.is_outsider() => "stranger-storage-failed",
            Err(reason) => reason.as_str(),
        };
        self.results.with_label_values(&[result]).inc();
        self.latency.observe(took.as_secs_f64());
    }
}

pub(super) async fn scrape(State(backend): State<Backend>) -> Response {
    let shared = backend.clone();
    let snapshot = backend.node.inspect(move |node, gauges| {
        let mut page = Page::default();
        let is_healthy = Health::of(node, &shared).status == "ok";
        page.add("ferro_healthy", "Whether /health is 200.", is_healthy);
        page.add_by(version::METRIC, version::METRIC_HELP, "version", [(version::get(), 1)]);
        pool(&mut page, node);
        chain_and_saved(&mut page, node);
        courier(&mut page, node);
        peers(&mut page, node, gauges);
        main_loop(&mut page, gauges);
        group(&mut page, node);
        (page, DiskUse::of(node, shared.keeps_snapshot))
    });
    let Ok((mut page, disk_use)) = snapshot.await else {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    };
    host(&mut page, disk_use, &backend);
    process(&mut page, backend.started.elapsed());
    match page.encode(&backend.submissions) {
        Ok(text) => ([(CONTENT_TYPE, TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

#[rustfmt::skip]
fn pool(page: &mut Page, node: &Node) {
    let (pool, totals) = (node.pool(), node.pool().totals());
    let stats = totals.stats;
    page.add("ferro_pool_transactions", "Pooled transactions.", totals.txs as f64);
    page.add("ferro_pool_vbytes", "The size of the pooled transactions.", totals.vbytes as f64);
    page.add("ferro_pool_limit_vbytes", "The cap on the pool's size.", pool.limits().max_vbytes as f64);
    page.add("ferro_pool_fees_sat", "The fees of the pooled transactions.", totals.fee_sat as f64);
    page.add("ferro_pool_memory_bytes", "The pool's memory.", pool.allocated_bytes() as f64);
    page.add("ferro_pool_floor_sat_per_vbyte", "The least feerate that the pool takes.", sat_per_vbyte(pool.floor()));
    page.add("ferro_next_block_sat_per_vbyte", "The feerate to beat for the next block.",
        sat_per_vbyte(pool.next_block_feerate()));
    page.add("ferro_going_price_sat_per_vbyte", "What the builders take for their next block.",
        sat_per_vbyte(node.going_price()));
    page.add("ferro_builders_floor_sat_per_vbyte", "The median of the builders' floors; NaN with no reports.",
        node.builders_report().map_or(f64::NAN, |report| sat_per_vbyte(report.floor)));
    page.add("ferro_price_reports", "Builders whose price reports are current.",
        node.report_count() as f64);
    page.add("ferro_block_price_sat_per_vbyte", "The median price of the last three blocks.",
        sat_per_vbyte(node.recent_block_price()));
    page.add("ferro_accepted_transactions_total", "Transactions admitted, from clients and peers.",
        stats.admitted_txs as f64);
    page.add("ferro_accepted_bytes_total", "The serialized size of the admitted transactions.", stats.admitted_bytes as f64);
    page.add("ferro_replacements_total", "Accepted replacements, from clients and peers.",
        stats.replacements as f64);
    page.add("ferro_replacement_fee_gain_sat_total", "By how much replacements raised the pool's fees.",
        stats.replacement_gain_sat as f64);
    page.add("ferro_replacement_bytes_total", "The serialized size of what replacements added.",
        stats.replacement_bytes as f64);
    page.add("ferro_passed_over_transactions_total", "Transactions dropped as junk that builders leave out.",
        stats.passed_over_txs as f64);
    page.add("ferro_displaced_bytes", "Memory kept for displaced packages that may return.",
        totals.displaced_bytes as f64);
    page.add("ferro_restorations_total", "Displaced packages that the pool readmitted by itself.",
        stats.restorations as f64);
}

#[rustfmt::skip]
fn chain_and_saved(page: &mut Page, node: &Node) {
    let (chain, saved) = (node.chain(), node.saved_stats());
    let tip = &chain.tree()[chain.shown_tip()];
    page.add("ferro_ready", "Whether the node has caught up, and answers.", node.why_no_reads().is_none());
    page.add("ferro_builders", "The network's builders.", node.freshness().builders as f64);
    page.add("ferro_builders_heard", "Ready builders that were heard in the last 14 s.",
        node.freshness().heard as f64);
    page.add("ferro_may_be_stale", "Whether the node may have missed blocks.", node.freshness().is_stale);
    page.add("ferro_chain_height", "The tip's height.", tip.height());
    page.add("ferro_chain_tip_timestamp_seconds", "The tip's time.", tip.header().header().time);
    page.add("ferro_chain_tip_age_seconds", "The tip's age, or the time since it moved if that is more.",
        node.tip_age().as_secs() as f64);
    page.add("ferro_chain_disk_bytes", "The chain's size on disk.", chain.size_on_disk() as f64);
    page.add("ferro_chain_store_failing", "Whether the last write of blocks failed, or hangs.",
        chain.is_store_failing() || chain.is_store_hung());
    page.add("ferro_chain_damaged", "Whether a block on the disk is damaged, and has not come again.",
        chain.is_damaged());
    page.add("ferro_chain_block_interval_seconds", "The time between blocks; 0 if on request.",
        chain.params().block_interval_s);
    let blocks = node.blocks().stats();
    page.add_by("ferro_block_transactions_total", "Transactions of peers' blocks.", "source", [
        ("held", blocks.transactions_matched),
        ("fetched", blocks.transactions_fetched),
    ]);
    page.add_times_by("ferro_block_wait_seconds_total", "What peers' blocks have waited for.", "stage",
        std::iter::zip(["ids", "matching", "rest"], blocks.stage_times));
    page.add("ferro_block_timeouts_total", "Times that requests for a block left a slow peer.",
        blocks.timeouts as f64);
    page.add_by("ferro_saved_packages", "Saved packages.", "state", saved.by_state());
    page.add("ferro_saved_failing", "Whether the disk, damage or the quota keeps packages from being saved.",
        saving_troubles(node).next().is_some());
    page.add("ferro_saved_incomplete", "Whether saved packages may have been lost.",
        node.incomplete().is_some());
    page.add("ferro_saved_bytes", "The size of all records, which the disk must keep.",
        saved.bytes as f64);
    page.add("ferro_saved_open_bytes", "The disk that open records take, of saved.quota_bytes.",
        saved.open_bytes as f64);
    page.add("ferro_saved_stranger_bytes",
        "The disk that strangers' records take, of saved.stranger_quota_bytes.", saved.stranger_bytes as f64);
    let watching = node.watch_stats();
    page.add("ferro_watched_outpoints", "Watched outpoints, of saved.max_watched.", watching.watched as f64);
    page.add("ferro_armed_records", "Armed packages and ladders.", watching.armed as f64);
    page.add("ferro_armed_bytes", "The disk that armed records take, of saved.armed_quota_bytes.",
        watching.armed_bytes as f64);
    page.add("ferro_saved_missed_wakeups_total",
        "Saved packages that only the background pass brought back.", saved.missed_wakeups as f64);
    let blocks_left = |deadline| f64::from(deadline) - f64::from(tip.height());
    page.add("ferro_saved_nearest_deadline_blocks",
        "Blocks left until the nearest deadline of an unconfirmed ladder; +Inf if there is none.",
        node.nearest_deadline().map_or(f64::INFINITY, blocks_left));
    let risks = node.risk_stats(None);
    page.add("ferro_saved_at_risk", "Open records that would not make the next block, or are late.", risks.at_risk as f64);
    page.add("ferro_saved_at_risk_deadline_blocks",
        "Blocks left until the nearest deadline of those; +Inf if there is none.",
        risks.nearest_deadline_height.map_or(f64::INFINITY, blocks_left));
    page.add("ferro_saved_missed_deadlines", "Open records that have missed their deadlines.", risks.missed as f64);
    page.add("ferro_armed_under_price", "Armed records that cannot pay the going price.",
        risks.armed_under_price as f64);
    page.add("ferro_armed_held", "Armed closes that are held back.", risks.held as f64);
}

#[rustfmt::skip]
fn courier(page: &mut Page, node: &Node) {
    let (courier, endpoint) = (node.courier().stats(), node.delivery().endpoint().stats());
    let delivery = node.delivery().stats();
    let intake = node.intake().stats();
    page.add_by("ferro_courier_requests_total", "Requests sent to builders.", "kind", [
        ("offer", courier.offers),
        ("ask", courier.asks),
    ]);
    page.add("ferro_courier_builders", "Builders that the courier may dial.",
        node.courier().builder_count() as f64);
    page.add("ferro_courier_wanted_links", "Builders that the courier wants a link to now.",
        node.courier().wanted_links() as f64);
    page.add("ferro_courier_poorly_held_packages",
        "Of the 1,024 best open packages, those that under half of the builders hold.",
        node.poorly_held(WATCHED_PACKAGES) as f64);
    page.add("ferro_courier_island_payments_total",
        "Payments sent by courier because no carrier delivered them.", delivery.own.payments_by_courier as f64);
    page.add_by("ferro_carried_parcels_total", "This node's parcels that it sent through carriers.", "attempt", [
        ("first", delivery.own.sent),
        ("retry", delivery.own.retries),
    ]);
    page.add_by("ferro_carrier_requests_total", "Other nodes' requests that this node was to carry.", "outcome", [
        ("passed_on", delivery.passed_on),
        ("dropped", delivery.dropped),
    ]);
    page.add("ferro_receipt_batches_total", "Batches of receipts that this builder signed.",
        delivery.signatures as f64);
    page.add("ferro_courier_notices_total", "Receipts that a builder took back.",
        courier.notices as f64);
    page.add_by("ferro_door_offers_total", "Parcels that this builder judged.", "outcome", [
        ("accepted", endpoint.accepted),
        ("duplicate", endpoint.duplicates),
        ("refused", endpoint.refused),
    ]);
    page.add("ferro_door_postponed_total", "Couriers' requests that were told to come back later.",
        endpoint.postponed as f64);
    page.add("ferro_door_pauses_total", "Times a wasteful sender was not read.",
        intake.pauses as f64);
    page.add_by("ferro_intake_operations_total",
        "Metered work on remote packages, in operations of about 15 ns.", "outcome", [
        ("useful", intake.useful_ops),
        ("wasted", intake.wasted_ops),
    ]);
    page.add("ferro_intake_signatures_total", "Real signatures verified for the pool.",
        intake.signatures as f64);
    page.add("ferro_intake_dropped_total", "Packages lost to a full queue or a closed link.",
        intake.dropped as f64);
    page.add("ferro_intake_queued_bytes", "Memory of the packages that wait to be judged.",
        node.intake().queued_bytes() as f64);
}

#[rustfmt::skip]
fn peers(page: &mut Page, node: &Node, gauges: Gauges) {
    let (links, gossip) = (node.peers().stats(), node.gossip().stats());
    let traffic = gauges.links.total_traffic();
    let kinds = Vec::from_iter(node.peers().iter().map(|info| (info.peer.purpose, info.peer.direction)));
    let count = |purpose, direction| kinds.iter().filter(|kind| **kind == (purpose, direction)).count() as u64;
    page.add_by("ferro_links", "Open links.", "kind", [
        ("gossip_in", count(Purpose::Gossip, Direction::Inbound)),
        ("gossip_out", count(Purpose::Gossip, Direction::Outbound)),
        ("courier_in", count(Purpose::Courier, Direction::Inbound)),
        ("courier_out", count(Purpose::Courier, Direction::Outbound)),
    ]);
    page.add("ferro_peer_bans_total", "Peers banned for misbehaving.", links.banned as f64);
    page.add("ferro_peer_received_bytes_total", "Bytes read from peer sockets.",
        traffic.received_bytes as f64);
    page.add_by("ferro_peer_received_messages_total", "Messages from peers.", "kind",
        node.received_messages());
    if let Some([received, sent]) = node.errand_bytes() {
        page.add_by("ferro_builder_received_bytes_total", "Bytes of a builder's messages from peers.", "errand",
            received.named());
        page.add_by("ferro_builder_sent_bytes_total", "Bytes of its messages to peers.", "errand", sent.named());
        page.add("ferro_builder_narrow_bytes", "What gossip may have under way while its network is full, or else 0.",
            node.strain().narrow_bytes.unwrap_or(0) as f64);
        page.add("ferro_builder_short", "1 while it lacks processor time or bandwidth, and so is passed only rescues.",
            f64::from(node.strain().is_short));
        page.add("ferro_builder_shedding", "1 while it leaves the relays' gossip to the other builders.",
            f64::from(node.strain().is_shedding));
    }
    page.add("ferro_peer_sent_bytes_total", "Bytes written to peer sockets.",
        traffic.sent_bytes as f64);
    page.add("ferro_gossip_offers_total", "Offers received by gossip.", gossip.offers as f64);
    page.add("ferro_gossip_hurried_ticks_total", "Ticks at which gossip hurried, for lack of receipts or of honest peers.",
        gossip.hurried_ticks as f64);
    page.add("ferro_gossip_transactions_total", "Transactions received by gossip.", gossip.bodies as f64);
    page.add("ferro_gossip_duplicates_total", "Transactions received by gossip that were already pooled.",
        gossip.duplicate_bodies as f64);
    page.add("ferro_gossip_adopted_total", "Transactions taken from a rival branch of equal work.",
        node.forks().adopted() as f64);
    page.add("ferro_gossip_timeouts_total", "Gossip's requests that were not answered in time.",
        gossip.timeouts as f64);
    page.add("ferro_gossip_pauses_total", "Times that a peer in debt was made to wait.",
        gossip.pauses as f64);
    let feed = node.gossip().feed_status();
    page.add("ferro_feed_active", "Whether a feed has taken the place of offers.", feed.is_fed);
    page.add("ferro_feed_followers", "Peers that get this node's batches.", feed.followers as f64);
    page.add("ferro_feed_misses_total", "Packages that an audit brought, and the feed should have.",
        gossip.audit_finds as f64);
    page.add("ferro_feed_sheddings_total", "Times that the node was so far behind that it dropped batches.",
        gossip.sheddings as f64);
    page.add_by("ferro_feed_partings_total", "Times that the node left its upstream.", "reason",
        ["blameless", "stale", "late", "junk", "withholding"]
            .map(|reason| (reason, gossip.partings.get(reason).copied().unwrap_or(0))));
    page.add_by("ferro_sync_passes_total", "Passes through a peer's pool.", "cause",
        std::iter::zip(PassCause::NAMES, gossip.passes));
    page.add_by("ferro_sync_work_total", "What pool sync has named, been offered and found.", "kind",
        [("named", gossip.chunks_named), ("offered", gossip.listed_offers), ("found", gossip.listed_finds)]);
    let reasons = Reason::ALL.iter().map(|reason| reason.as_str());
    page.add_by("ferro_gossip_refusals_total", "Packages from peers that were refused.", "reason",
        reasons.map(|reason| (reason, gossip.refusals.get(reason).copied().unwrap_or(0))));
}

#[rustfmt::skip]
fn main_loop(page: &mut Page, Gauges { turns, links, .. }: Gauges) {
    page.add("ferro_link_thread", "1 while the links have a thread of their own.",
        f64::from(links.has_thread()));
    page.add("ferro_main_loop_turns_total", "Turns of the main loop.", turns.count as f64);
    page.add("ferro_main_loop_busy_seconds_total", "The length of all the main loop's turns.", turns.total.as_secs_f64());
    page.add("ferro_main_loop_longest_turn_seconds", "The main loop's longest turn.", turns.longest.as_secs_f64());
    page.add("ferro_main_loop_longest_turn_cpu_seconds", "The most CPU time that a turn of the main loop took.",
        turns.most_cpu.as_secs_f64());
    page.add("ferro_main_loop_costly_turns_total", "Turns of the main loop that took over 10 ms of CPU time.",
        turns.over_10_ms_of_cpu as f64);
    page.add("ferro_link_buffer_bytes", "Memory behind all links' buffers.",
        links.allocated_bytes() as f64);
    page.turns = turns;
}

#[rustfmt::skip]
fn group(page: &mut Page, node: &Node) {
    let Some(group) = node.group() else { return };
    page.add("ferro_group_members", "The size of the node's group.", group.members.len() as f64);
    page.add("ferro_group_linked_members", "Members that answer this one, itself included.",
        group.members.iter().filter(|member| member.is_linked).count() as f64);
    page.add("ferro_group_leading", "Whether this member leads.", group.role == GroupRole::Leader);
    let furthest = group.members.iter().filter_map(|member| member.applied).fold(group.committed, u64::max);
    page.add("ferro_group_behind_changes", "Committed changes that this member has not applied.",
        furthest.saturating_sub(group.applied) as f64);
}

#[rustfmt::skip]
fn host(page: &mut Page, disk_use: DiskUse, backend: &Backend) {
    if let Some(disk) = disk_use.on(&backend.file.datadir) {
        page.add("ferro_disk_free_bytes", "What the node may still write to its disk.", disk.free_bytes as f64);
        page.add("ferro_disk_left_seconds", "Until blocks like the latest have filled the disk; +Inf with none.",
            86_400. * (disk.free_bytes + 1) as f64 / disk.growth_bytes_per_day as f64);
    }
    page.add("ferro_certificate_expiry_timestamp_seconds", "When the certificate in use expires; +Inf with none.",
        backend.certificate.as_ref().map_or(f64::INFINITY, |certificate| certificate.expiry_unix_s() as f64));
}

fn process(page: &mut Page, uptime: Duration) {
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    page.add("process_cpu_seconds_total", "User and system time.", cpu.as_secs_f64());
    let started = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(uptime);
    page.add("process_start_time_seconds", "When the node started.", started.as_secs() as f64);

    // Only Linux has this file.
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |field| {
        let value = status.lines().find_map(|line| line.strip_prefix(field))?;
        value.trim().strip_suffix(" kB")?.parse::<f64>().ok().map(|kib| kib * 1024.)
    };
    if let (Some(resident), Some(peak)) = (bytes("VmRSS:"), bytes("VmHWM:")) {
        page.add("process_resident_memory_bytes", "Resident memory.", resident);
        page.add("process_resident_memory_peak_bytes", "The most resident memory so far.", peak);
    }
}

/// The values of one scrape. A name that ends in `_total` is a counter, and any other a gauge.
#[derive(Default)]
struct Page {
    families: Vec<Family>,
    turns: TurnTimes,
}

struct Family {
    name: &'static str,
    help: &'static str,
    label: Option<&'static str>,
    values: Vec<(Option<&'static str>, f64)>,
}

impl Page {
    fn add(&mut self, name: &'static str, help: &'static str, value: impl Into<f64>) {
        self.families.push(Family { name, help, label: None, values: vec![(None, value.into())] });
    }

    fn add_by(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let values = values.into_iter().map(|(key, value)| (Some(key), value as f64)).collect();
        self.families.push(Family { name, help, label: Some(label), values });
    }

    fn add_times_by(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        times: impl IntoIterator<Item = (&'static str, Duration)>,
    ) {
        let values = times.into_iter().map(|(key, time)| (Some(key), time.as_secs_f64())).collect();
        self.families.push(Family { name, help, label: Some(label), values });
    }

    fn encode(self, submissions: &Submissions) -> prometheus::Result<String> {
        let registry = Registry::new();
        registry.register(Box::new(submissions.results.clone()))?;
        registry.register(Box::new(submissions.latency.clone()))?;
        registry.register(Box::new(crate::stages::HISTOGRAM.clone()))?;
        self.families
            .into_iter()
            .try_for_each(|family| registry.register(family.into_collector()?))?;
        let mut families = registry.gather();
        families.push(turn_histogram(&self.turns));
        TextEncoder::new().encode_to_string(&families)
    }
}

/// The main loop counts its own turns, so this is not one of the library's live histograms.
fn turn_histogram(turns: &TurnTimes) -> proto::MetricFamily {
    let bucket = |(bound_s, count)| {
        let mut bucket = proto::Bucket::default();
        bucket.set_upper_bound(bound_s);
        bucket.set_cumulative_count(count);
        bucket
    };
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(TurnTimes::BOUNDS_S.into_iter().zip(turns.at_most).map(bucket).collect());
    histogram.set_sample_count(turns.count);
    histogram.set_sample_sum(turns.total.as_secs_f64());
    let mut metric = proto::Metric::default();
    metric.set_histogram(histogram);
    let mut family = proto::MetricFamily::default();
    family.set_name("ferro_main_loop_turn_seconds".into());
    family.set_help("The length of a turn of the main loop, for which all others wait.".into());
    family.set_field_type(proto::MetricType::HISTOGRAM);
    family.set_metric(vec![metric]);
    family
}

impl Family {
    fn into_collector(self) -> prometheus::Result<Box<dyn Collector>> {
        let (options, values) = (Opts::new(self.name, self.help), self.values.into_iter());
        if self.name.ends_with("_total") {
            let counters = CounterVec::new(options, self.label.as_slice())?;
            values
                .for_each(|(key, value)| counters.with_label_values(key.as_slice()).inc_by(value));
            return Ok(Box::new(counters));
        }
        let gauges = GaugeVec::new(options, self.label.as_slice())?;
        values.for_each(|(key, value)| gauges.with_label_values(key.as_slice()).set(value));
        Ok(Box::new(gauges))
    }
}
