//! The readers of a group's log: its messages and its stored form.
//!
//! Members trust each other, and Raft stops on a log that contradicts itself. So real bytes are damaged, and then given to a member that has just started.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use ferro_group::{Member, Output, Settings, StoredLog};
use ferro_wire::{Moment, NodeId};

use crate::choices::Choices;

const IDS: [NodeId; 3] = [NodeId([1; 32]), NodeId([2; 32]), NodeId([3; 32])];

/// What the first member heard and stored while its group chose a leader and committed some entries.
#[derive(Default)]
struct Past {
    heard: Vec<(NodeId, Vec<u8>)>,
    stored: BTreeMap<u64, Vec<u8>>,
}

pub(crate) fn run(input: &[u8]) {
    static PAST: LazyLock<Past> = LazyLock::new(Past::record);
    let mut choices = Choices(input);
    let mut log = StoredLog::default();
    _ = PAST.stored.iter().try_for_each(|(key, bytes)| log.take(*key, &choices.damaged(bytes)));

    let mut member = start(IDS[0], [9; 32]);
    for _ in 0..choices.below(16) {
        let (from, bytes) = &PAST.heard[choices.below(PAST.heard.len())];
        _ = member.handle_message(*from, &choices.damaged(bytes));
        while member.poll_event().is_some() || member.poll_output().is_some() {}
        assert_eq!(member.committed(), 0, "a recording made a member commit");
    }
    _ = member.handle_message(IDS[1], choices.0);
}

impl Past {
    fn record() -> Self {
        let (mut members, mut past) = (IDS.map(|id| start(id, id.0)), Self::default());
        for step in 0..900 {
            let index = step % IDS.len();
            let member = &mut members[index];
            member.handle_timeout(Moment::START + Duration::from_millis(5 * step as u64));
            if step % 50 == 0 && member.may_judge() {
                member.propose(vec![7; step]).expect("it leads");
            }
            while member.poll_event().is_some() {}
            for output in Vec::from_iter(std::iter::from_fn(|| member.poll_output())) {
                match output {
                    Output::Send(to, bytes) => {
                        members[usize::from(to.0[0]) - 1]
                            .handle_message(IDS[index], &bytes)
                            .unwrap();
                        past.heard.extend((to == IDS[0]).then_some((IDS[index], bytes)));
                    }
                    Output::Write(write) => {
                        let changes = write.changes.into_iter().filter(|_| index == 0);
                        past.stored.extend(changes.filter_map(|(key, bytes)| Some((key, bytes?))));
                        members[index].handle_written(true);
                    }
                }
            }
        }
        assert!(members[0].committed() > 1, "the group never got going");
        past
    }
}

fn start(me: NodeId, seed: [u8; 32]) -> Member {
    let settings = Settings { me, members: IDS.into(), limits: Default::default() };
    let mut member =
        Member::new(settings, StoredLog::default(), Default::default(), seed, Moment::START);
    IDS.into_iter().filter(|other| *other != me).for_each(|other| member.handle_link_up(other));
    member
}
