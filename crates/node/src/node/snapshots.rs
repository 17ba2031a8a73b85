//! Snapshots in the node, and what it may not say while its coins are damaged.

use ferro_sync::snapshots::{Context, Snapshots};

use crate::{EventKind, Job, LadderVerdict, Node, Output, Reply, SavedReply, Unready};

impl Node {
    /// Gives the snapshots an input, and starts their jobs.
    pub(super) fn drive_snapshots(&mut self, input: impl FnOnce(&mut Snapshots, &mut Context<'_>)) {
        let (is_starting, now) = (!self.has_started(), self.clock.now);
        let Self { chain, blocks, outbox, snapshots, outputs, .. } = self;
        let had_ended = snapshots.needs_restart();
        input(snapshots, &mut Context { chain, blocks, outbox, is_starting, now });
        outputs.extend(
            std::iter::from_fn(|| snapshots.poll_job()).map(Job::Snapshot).map(Output::Job),
        );
        if snapshots.needs_restart() && !had_ended {
            tracing::info!("starting again, to take up the coins anew");
            outputs.push_back(Output::Restart);
        }
    }

    /// A coin or a transaction that cannot be read passes for missing. So whatever is accepted is right, and a
    /// refusal or a record's state may not be.
    pub(super) fn unless_damaged(&self, output: Output) -> Option<Output> {
        let is_damaged = || self.chain.has_damaged_coins();
        match &output {
            Output::Reply(
                id,
                Reply::Saved(
                    SavedReply::Judged(Err(_))
                    | SavedReply::Ladder(Err(_) | Ok(LadderVerdict { verdict: Err(_), .. })),
                )
                | Reply::PackageStatus(Some(_)),
            ) if is_damaged() => {
                Some(Output::Reply(*id, Reply::NotReady(Unready::Renewing(self.progress()))))
            }
            Output::Event(event) => match event.kind {
                EventKind::Waiting(_) | EventKind::Unknown { .. } | EventKind::Revived
                    if is_damaged() =>
                {
                    None
                }
                _ => Some(output),
            },
            _ => Some(output),
        }
    }
}
