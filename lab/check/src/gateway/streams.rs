//! What each gateway showed over time: its tips and its events.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Entry, Outcome, Request};
use super::model::is_open;
use super::{Channels, Promise, Report};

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

/// Every gateway must tell of each channel whose first package was acknowledged, and of the block
/// that settles each channel that was open at the end.
pub(super) fn judge_events(history: &[Entry], channels: &Channels, report: &mut Report) {
    let (mut last_told, mut gaps) = (BTreeMap::new(), BTreeSet::new());
    let (mut gateways, mut open, mut mined_us) = (BTreeSet::new(), Vec::new(), None);
    for entry in history {
        match entry {
            Entry::Call(call) => _ = gateways.insert(call.gateway),
            Entry::Event { gateway, at_us, channel: None, .. } => {
                gaps.insert((*gateway, *at_us));
            }
            Entry::Event { gateway, at_us, channel: Some(channel), name } => {
                last_told.insert((*gateway, *channel, name.as_str()), *at_us);
            }
            Entry::Final { channel, looks } if looks.iter().flatten().flatten().any(is_open) => {
                open.push(*channel);
            }
            Entry::Mined { at_us } => mined_us = Some(*at_us),
            _ => {}
        }
    }
    let saved = channels.values().map(|calls| calls[0]).filter(|first| {
        matches!(first.request, Request::Submit(_)) && first.outcome == Outcome::Done
    });
    let saved =
        saved.map(|it| (it.channel, &["saved"][..], it.sent_us, it.answered_us + NOTICE_US));
    let settled = open.into_iter().filter_map(|channel| {
        Some((channel, &["confirmed", "conflicted"][..], mined_us?, u64::MAX))
    });
    for (channel, names, from_us, until_us) in saved.chain(settled) {
        for &gateway in &gateways {
            let is_told = names
                .iter()
                .any(|name| last_told.get(&(gateway, channel, *name)) >= Some(&from_us));
            let is_owned = gaps.range((gateway, from_us)..=(gateway, until_us)).next().is_some();
            let tell = || format!("gateway {gateway} told no {names:?} of channel {channel}");
            report.note(Promise::Events, is_told || is_owned, tell);
        }
    }
}
