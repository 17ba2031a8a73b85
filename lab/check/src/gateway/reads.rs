//! What gateways answered about the chain and the pool.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use super::history::Entry;
use super::{Promise, Report};

/// By then a gateway must know of a node's tip, even if it has twice taken that node for down.
const NOTICE_US: u64 = 3_000_000;
/// A node that the test cannot reach for this long may have seemed down to a gateway too.
const SILENCE_US: u64 = 500_000;

pub(super) fn judge(history: &[Entry], report: &mut Report) {
    let (mut undone, witnesses) = (HashMap::new(), Witnesses::of(history));
    for entry in history {
        if let Entry::Undone { block, last_height } = entry {
            undone.insert(block, *last_height);
        }
    }
    for entry in history {
        let tell = || format!("{entry:?}");
        match entry {
            Entry::Read { gateway, sent_us, answered_us, height, block } => {
                let last_height = block.as_ref().and_then(|hash| undone.get(hash));
                report.note(Promise::Branches, last_height.is_none_or(|last| height <= last), tell);
                let during = sent_us.saturating_sub(NOTICE_US)..=*answered_us;
                if let Some(known) = witnesses.height(*gateway, &during) {
                    report.note(Promise::Fresh, *height >= known, || {
                        format!("{known}, yet {}", tell())
                    });
                }
            }
            Entry::Paid { is_seen, .. } => report.note(Promise::OwnWrites, *is_seen, tell),
            _ => {}
        }
    }
}

/// What the nodes said when they were asked directly, and when a gateway may not have heard them.
#[derive(Default)]
struct Witnesses {
    heights: HashMap<usize, Vec<(u64, Option<u32>)>>,
    faults: Vec<(usize, RangeInclusive<u64>)>,
    restarts: Vec<(usize, u64)>,
}

impl Witnesses {
    fn of(history: &[Entry]) -> Self {
        let mut it = Self::default();
        for entry in history {
            match *entry {
                Entry::Height { node, at_us, height } => {
                    it.heights.entry(node).or_default().push((at_us, height));
                }
                Entry::Fault { node, at_us, until_us, .. } => {
                    it.faults.push((node, at_us..=until_us))
                }
                Entry::Restart { gateway, at_us } => it.restarts.push((gateway, at_us)),
                _ => {}
            }
        }
        it
    }

    /// The greatest height that some node had, within the reach of `gateway`, all through that time.
    fn height(&self, gateway: usize, during: &RangeInclusive<u64>) -> Option<u32> {
        if self.restarts.iter().any(|restart| restart.0 == gateway && during.contains(&restart.1)) {
            return None;
        }
        let overlaps = |span: &RangeInclusive<u64>| {
            span.start() <= during.end() && span.end() >= during.start()
        };
        let steady = self.heights.iter().filter_map(|(node, heights)| {
            let first =
                heights.partition_point(|reading| reading.0 <= *during.start()).checked_sub(1)?;
            let heights = heights
                .get(first..=heights.partition_point(|reading| reading.0 < *during.end()))?;
            let is_steady =
                heights.windows(2).all(|pair| pair[1].0.saturating_sub(pair[0].0) < SILENCE_US)
                    && !self.faults.iter().any(|fault| fault.0 == *node && overlaps(&fault.1));
            heights.iter().map(|reading| reading.1).min()?.filter(|_| is_steady)
        });
        steady.max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::judge;

    /// What is broken if a node is at height 9 for five seconds, and a read in the last gives this.
    fn broken(height: u32, block: Option<&str>, more: &[Entry]) -> Vec<Promise> {
        let looks =
            (0..50).map(|at| Entry::Height { node: 0, at_us: at * 100_000, height: Some(9) });
        let (sent_us, answered_us, block) = (4_000_000, 4_000_001, block.map(str::to_owned));
        let read = Entry::Read { gateway: 0, sent_us, answered_us, height, block };
        judge(&Vec::from_iter(looks.chain([read]).chain(more.to_vec()))).broken()
    }

    #[test]
    fn a_read_may_be_behind_only_a_node_that_its_gateway_cannot_have_heard() {
        assert_eq!([broken(9, None, &[]), broken(8, None, &[])], [vec![], vec![Promise::Fresh]]);
        let (at_us, until_us) = (2_000_000, 2_000_001);
        let cut = Entry::Fault { node: 0, at_us, until_us, kind: "".into(), loses_disk: false };
        assert_eq!(broken(8, None, &[cut]), []);
        assert_eq!(broken(8, None, &[Entry::Restart { gateway: 1, at_us }]), [Promise::Fresh]);
    }

    #[test]
    fn a_block_confirms_nothing_once_a_longer_branch_has_been_shown() {
        let undone = [Entry::Undone { block: "lost".into(), last_height: 9 }];
        assert_eq!(broken(9, Some("lost"), &undone), []);
        assert_eq!(broken(10, Some("lost"), &undone), [Promise::Branches]);
    }
}
