//! The rule against its property, for every ladder of three rungs and all evidence about it.

use super::*;

const TOP: usize = 2;
const PROSPECTS: [Prospect; 11] = [
    Prospect::Closed,
    Prospect::NextBlock { leaves_rival: false },
    Prospect::NextBlock { leaves_rival: true },
    Prospect::Needless,
    Prospect::LaterBlock,
    Prospect::Outbid { is_parent_replaced: false },
    Prospect::Outbid { is_parent_replaced: true },
    Prospect::RivalIsPaid { is_parent_replaced: false },
    Prospect::Behind { can_climb: false },
    Prospect::Behind { can_climb: true },
    Prospect::Barred,
];

#[derive(Debug)]
struct Case {
    ladder: Ladder,
    goal: GoalState,
    evidence: Evidence,
    prospects: [Prospect; TOP + 1],
}

impl Case {
    /// Reads `number` as one digit for each choice. `None` once it is beyond the last case.
    fn numbered(mut number: usize) -> Option<Self> {
        let mut digit = |base: usize| (number % base, number /= base).0;
        let (shown, least) = [(0, 0), (0, 1), (1, 1), (0, 2), (1, 2), (2, 2)][digit(6)];
        let goal = match digit(4) {
            0 => GoalState::Confirmed,
            choice => GoalState::Open { blocks_left: [0, 2, 3][choice - 1] },
        };
        let is_held = [None, Some(false), Some(true)][digit(3)];
        let at_builders = AtBuilders {
            is_held,
            is_held_regardless: is_held == Some(true),
            is_behind: is_held == Some(false),
            includes_this_node: false,
        };
        let evidence = Evidence {
            passed_over_to: digit(3),
            asked: digit(3),
            pooled: digit(4).checked_sub(1),
            was_just_acceptable: digit(2) == 1,
            at_builders,
        };
        let prospects = [(); TOP + 1].map(|()| PROSPECTS[digit(PROSPECTS.len())]);
        let ladder = Ladder { shown, least, top: TOP };
        (number == 0).then_some(Self { ladder, goal, evidence, prospects })
    }

    fn check(&self) {
        let Self { ladder, goal, evidence, prospects } = *self;
        let decision = decide(ladder, goal, &evidence, |rung| prospects[rung]);
        let sent = ladder.shown.max(evidence.pooled.unwrap_or(0));
        assert!(decision.least >= ladder.least, "it has taken a climb back: {self:?}");
        match goal {
            GoalState::Confirmed => {
                assert_eq!(decision.rung, sent, "it has moved for a confirmed goal: {self:?}");
                assert_eq!(decision.least, ladder.least.max(sent), "{self:?}");
            }
            GoalState::Open { blocks_left: 0..=2 } => self.check_meets_deadline(decision),
            GoalState::Open { .. } => self.check_pays_least(decision, sent),
        }
    }

    /// It shows its dearest acceptable rung. But if the builders have refused that, they are offered a dearer one.
    fn check_meets_deadline(&self, decision: Decision) {
        let Self { evidence, prospects, .. } = self;
        let dearest = prospects.iter().rposition(|prospect| prospect.is_acceptable());
        let dearest = if prospects[TOP] == Prospect::Needless { Some(TOP) } else { dearest };
        let is_refused = dearest == evidence.pooled && dearest < Some(evidence.asked);
        let wanted = dearest.or(prospects.iter().rposition(|it| *it != Prospect::Closed));
        assert!(
            is_refused || wanted.is_none_or(|rung| rung == decision.rung),
            "it may miss its deadline with {decision:?}: {self:?}"
        );
    }

    /// What it has sent, what the builders ask and what blocks have passed over is owed. Beyond that it pays only
    /// what the next block costs, and from its first rung for a side member.
    fn check_pays_least(&self, decision: Decision, sent: usize) {
        let Self { ladder, evidence, prospects, .. } = self;
        let passed_over_to = if decision.counts_blocks { evidence.passed_over_to } else { 0 };
        let owed = ladder.least.max(sent).max(evidence.asked).max(passed_over_to);
        assert_eq!(decision.least, owed, "{self:?}");
        let first = |pick: fn(Prospect) -> bool| (owed..=TOP).find(|rung| pick(prospects[*rung]));
        let wait_at =
            first(|it| matches!(it, Prospect::Behind { .. } | Prospect::RivalIsPaid { .. }));
        let in_reach = |rung: &usize| wait_at.is_none_or(|at| *rung < at);
        let whole = first(|it| {
            matches!(it, Prospect::NextBlock { leaves_rival: false } | Prospect::Needless)
        });
        let any = first(|it| matches!(it, Prospect::NextBlock { .. } | Prospect::Needless));
        let cheapest = whole.filter(|rung| owed == 0 && in_reach(rung)).or(any.filter(in_reach));
        let is_right = match cheapest {
            Some(rung) => decision.rung == rung && decision.counts_blocks | !self.is_unhindered(),
            // A climb that gets nothing into a pool would only raise the price of coming back.
            None if !decision.is_acceptable => {
                Some(decision.rung) <= wait_at.or(first(|it| it != Prospect::Closed)).or(Some(owed))
            }
            None => prospects[decision.rung].is_acceptable() && in_reach(&decision.rung),
        };
        assert!(is_right, "{cheapest:?} would do, and it has {decision:?}: {self:?}");
    }

    fn is_unhindered(&self) -> bool {
        self.prospects.iter().all(|it| it.is_acceptable()) && !self.evidence.at_builders.is_behind
    }
}

#[test]
fn a_ladder_pays_only_what_its_goal_needs_and_misses_no_deadline() {
    let cases = (0..).map_while(Case::numbered).inspect(Case::check);
    assert_eq!(cases.count(), 6_899_904);
}
