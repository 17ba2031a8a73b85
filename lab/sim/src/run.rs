//! One run, from an empty world to its summary.

use std::time::Duration;

use ferro_wire::Moment;

use crate::engine::Note;
use crate::network::Network;
use crate::stage::Stage;
use crate::traffic::Traffic;
use crate::{Plan, Summary};

/// After the traffic, the time for the last of it to spread.
const SETTLING: Duration = Duration::from_secs(3);

/// How far a run has got.
#[derive(Clone, Debug)]
pub enum Progress {
    /// The nodes have been finding each other for this long.
    Linking(Duration),
    /// The traffic began this long ago.
    Running(Duration),
    /// The scenario has measured something.
    Note(String),
}

/// Runs a plan on all the machine's cores.
pub fn run(plan: &Plan, mut on_progress: impl FnMut(Progress)) -> Summary {
    ferro_chain::ChainParams::remember_signatures();
    let plan = &plan.drawn();
    let mut network = Network::new(plan);
    network.link_up(|now| on_progress(Progress::Linking(now - Moment::START)));
    let mut stage = Stage::new(plan, network);
    let mut scripts = plan.scenario.scripts();
    scripts.iter_mut().for_each(|script| script.prepare(&mut stage));
    let mut traffic = Traffic::new(&mut stage);

    let limit = stage.limit();
    let mut is_measuring = true;
    while !stage.is_given_up {
        scripts.iter_mut().for_each(|script| script.step(&mut stage));
        traffic.submit(&mut stage);
        for (host, note) in stage.network.world.step() {
            match note {
                Note::Broke(promise) => stage.violations.push(format!("node {host}: {promise}")),
                Note::Replied(at, id, reply) => {
                    if stage.note_reply(id, &reply) {
                        traffic.handle_reply(host, at, id, *reply);
                    } else {
                        for script in &mut scripts {
                            script.handle_reply(&mut stage, host, id, &reply);
                        }
                    }
                }
            }
        }
        stage.observe();
        traffic.observe(&mut stage.network);
        on_progress(Progress::Running(stage.elapsed()));
        stage.notes.drain(..).for_each(|note| on_progress(Progress::Note(note)));
        if is_measuring && stage.elapsed() >= stage.duration() + SETTLING {
            is_measuring = false;
            traffic.record_usage(&mut stage.network);
        }
        let is_over = traffic.is_done() && stage.watches.is_empty() || stage.elapsed() >= limit;
        let owes_reply = |index| stage.network.world.host(index).owes_reply();
        if !is_measuring
            && is_over
            && scripts.iter().all(|script| script.is_done(&stage))
            && !(0..stage.network.nodes).any(owes_reply)
        {
            let may_disagree = stage.elapsed() >= limit * 2 || plan.scenario.has_faults();
            if may_disagree || traffic.tips_agree(&mut stage.network) {
                break;
            }
            stage.network.slow_the_builders();
        }
    }
    stage.audit_all();
    let report = traffic.report(&mut stage.network);
    scripts.iter_mut().for_each(|script| script.finish(&mut stage));
    stage.give_up_watching();
    Summary::new(stage, report)
}
