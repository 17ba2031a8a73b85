//! Remote packages: the intake judges them, and its verdicts go back to whoever received them.

use ferro_relay::intake::{Context, Intake, Origin};

use crate::{Job, Node, Output};

impl Node {
    /// The intake, for its totals.
    pub fn intake(&self) -> &Intake {
        &self.intake
    }

    pub(crate) fn handle_intake_timeout(&mut self) {
        let (pool, view, outbox) = (&mut self.pool, &self.chain, &mut self.outbox);
        self.intake.handle_timeout(&mut Context { clock: self.clock, pool, view, outbox });
        self.pass_on_verdicts();
    }

    /// This comes before the pool's changes are published, so that each part first learns who sent what.
    pub(crate) fn pass_on_verdicts(&mut self) {
        for verdict in self.intake.take_verdicts() {
            match verdict.origin {
                Origin::Courier(_) => self.drive_door(|door, cx| door.handle_verdict(verdict, cx)),
                Origin::Gossip(_) | Origin::Fork => {}
            }
        }
    }

    pub(crate) fn start_signature_jobs(&mut self) {
        while let Some(job) = self.intake.poll_job() {
            self.outputs.push_back(Output::Job(Job::Verify(job)));
        }
    }
}
