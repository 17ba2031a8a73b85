//! What each gateway showed over time: its tips and its events.

use std::collections::{BTreeMap, BTreeSet};

use super::history::Entry;
use super::shared::{Answer, Ask};
use super::{Promise, Report};

/// A gateway takes a silent node for down within seconds, so a later `missed` is about another gap.
const NOTICE_US: u64 = 5_000_000;

pub(super) fn judge_tips(history: &[Entry], report: &mut Report) {
    let mut shown = BTreeMap::new();
    for entry in history {
        match *entry {
            Entry::Restart { gateway, .. } => _ = shown.remove(&gateway),
            Entry::Tip { gateway, height } => {
                let before = shown.insert(gateway, height).unwrap_or(0);
                let tell = || format!("gateway {gateway} showed {height} after {before}");
                report.note(Promise::Tips, height >= before, tell);
            }
            _ => {}
        }
    }
}

/// An event that every gateway must tell, unless it tells `missed` in that time.
struct Owed {
    channel: u32,
    record: u8,
    /// Any one of these will do.
    names: &'static [&'static str],
    from_us: u64,
    until_us: u64,
}

/// An event that `missed` excuses is not counted as judged.
pub(super) fn judge_events(history: &[Entry], report: &mut Report) {
    let (mut gateways, mut last_told, mut gaps) =
        (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    for entry in history {
        match entry {
            Entry::Tip { gateway, .. } => _ = gateways.insert(*gateway),
            Entry::Missed { gateway, at_us } => _ = gaps.insert((*gateway, *at_us)),
            Entry::Event { gateway, at_us, channel, record, name } => {
                last_told.insert((*gateway, *channel, *record, name.as_str()), *at_us);
            }
            _ => {}
        }
    }
    for Owed { channel, record, names, from_us, until_us } in owed_events(history) {
        for &gateway in &gateways {
            let is_told = names
                .iter()
                .any(|name| last_told.get(&(gateway, channel, record, *name)) >= Some(&from_us));
            if is_told || gaps.range((gateway, from_us)..=(gateway, until_us)).next().is_none() {
                report.note(Promise::Events, is_told, || {
                    format!(
                        "gateway {gateway} told no {names:?} of channel {channel}, record {record}"
                    )
                });
            }
        }
    }
}

/// `saved` for each record that was acknowledged, and the block that settles each one that was live
/// at the end.
fn owed_events(history: &[Entry]) -> Vec<Owed> {
    let (mut first_sent_us, mut acknowledged_us) = (BTreeMap::new(), BTreeMap::new());
    let (mut last_listed, mut mined_us) = (BTreeMap::new(), None);
    for entry in history {
        if let Entry::Mined { at_us } = entry {
            mined_us = Some(*at_us);
        }
        let Entry::Exchange(exchange) = entry else { continue };
        for call in &exchange.calls {
            match call {
                (Ask::Submit(record), answer) => {
                    let key = (exchange.channel, *record);
                    let sent_us = first_sent_us.entry(key).or_insert(exchange.sent_us);
                    *sent_us = exchange.sent_us.min(*sent_us);
                    if *answer == Answer::Done {
                        acknowledged_us.entry(key).or_insert(exchange.answered_us);
                    }
                }
                (Ask::List, Answer::Found(records)) => {
                    last_listed.insert(exchange.channel, records);
                }
                _ => {}
            }
        }
    }
    let saved = acknowledged_us.into_iter().map(|((channel, record), at_us)| {
        let (from_us, until_us) = (first_sent_us[&(channel, record)], at_us + NOTICE_US);
        Owed { channel, record, names: &["saved"], from_us, until_us }
    });
    let live = last_listed
        .into_iter()
        .flat_map(|(channel, records)| records.iter().map(move |record| (channel, *record)));
    let settled = live.filter_map(|(channel, record)| {
        let names = &["confirmed", "conflicted"];
        Some(Owed { channel, record, names, from_us: mined_us?, until_us: u64::MAX })
    });
    saved.chain(settled).collect()
}
