//! Watches and armed records, and imports that are made from their stored rows and damaged.

use ferro_chain::Tx;
use ferro_node::{Arming, Call, WatchChange};

use super::backups::sealed;
use super::{HOSTS, World, play};
use crate::choices::Choices;

/// The key of the first row. That of a row's finding is 2³² higher.
const FIRST_ROW: u64 = 1 << 62;
/// A row's version, serial and index, which an export leaves out.
const ROW_HEAD_BYTES: usize = 17;

pub(crate) fn run(input: &[u8]) {
    play(input, |world, choices| match choices.below(3) {
        0 => world.call_about_watches(choices),
        _ => world.act(choices),
    });
}

impl World {
    pub(super) fn call_about_watches(&mut self, choices: &mut Choices) {
        let txs = self.wallet.package(choices);
        let coins = Vec::from_iter(txs.iter().flat_map(Tx::outpoints));
        let call = match choices.below(8) {
            0 | 1 => self.caller.watching(WatchChange::watch(coins)),
            2 => self.caller.watching(WatchChange::unwatch(coins)),
            3 | 4 => {
                let txs = Vec::from_iter(txs.into_iter().skip(choices.below(2)));
                let rungs = choices.flag().then(|| self.wallet.rungs(&txs, choices));
                let ladder = rungs.map(|rungs| (rungs, choices.number() as u32));
                Call::Arm(Arming {
                    txs,
                    ladder,
                    funding: choices.pick(&coins).copied(),
                    rung_is_goal: false,
                })
            }
            _ => match self.damaged_export(choices).as_deref().and_then(WatchChange::import) {
                Some(Ok(change)) => Call::Watch(change),
                _ => return,
            },
        };
        self.send_call(choices.below(HOSTS), call, Vec::new());
    }

    /// Its checksum is right, so the damage gets as far as the rows' reader.
    fn damaged_export(&self, choices: &mut Choices) -> Option<Vec<u8>> {
        let records = self.hosts[choices.below(HOSTS)].records.records();
        let rows = Vec::from_iter(records.range(FIRST_ROW..FIRST_ROW + (1 << 32)));
        let (key, row) = *choices.pick(&rows)?;
        let finding = records.get(&(key + (1 << 32)));
        let mut bytes =
            [&[0, row[0], 1], &row[ROW_HEAD_BYTES..], &[finding.is_some().into()]].concat();
        bytes.extend(finding.into_iter().flatten().skip(1));
        assert!(
            matches!(WatchChange::import(&sealed(&bytes)), Some(Ok(_))),
            "a stored row cannot be imported"
        );
        Some(sealed(&choices.damaged(&bytes)))
    }
}
