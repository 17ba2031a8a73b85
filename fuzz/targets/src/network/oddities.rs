//! Messages that were honest or nearly right, with one list or number taken to its end.

use std::sync::Arc;

use ferro_attack::oddities::Bend;
use ferro_wire::Message;
use ferro_wire::carry::{CarryMessage, Statement};
use ferro_wire::heartbeat::{Heartbeat, HeartbeatMessage};

use super::{World, play};
use crate::choices::Choices;

/// So many bytes are tried for one that a bend fits.
const MAX_PLACES: usize = 256;

pub(crate) fn run(input: &[u8]) {
    play(input, |world, choices| match choices.below(4) {
        0 => world.bend_in_flight(choices),
        1 => world.answer_oddly(choices),
        _ => world.act(choices),
    });
}

impl World {
    fn bend_in_flight(&mut self, choices: &mut Choices) {
        (0..choices.below(4)).for_each(|_| _ = self.move_all_links());
        if let Some((end, message)) = self.intercept(choices) {
            let bent = self.bent(message, choices);
            (0..=choices.below(2)).for_each(|_| self.inject(end, &bent, &mut Choices(&[])));
        }
    }

    /// Answers all that a node has said to the fuzzer on one link, and bends about one answer in four.
    fn answer_oddly(&mut self, choices: &mut Choices) {
        let Some(end) = self.pick_link(choices, |link| !link.said.is_empty()) else { return };
        let said = self.links.get_mut(&end).map(|link| std::mem::take(&mut link.said));
        for said in said.into_iter().flatten() {
            let Some(answer) = self.answer_to(said, choices) else { continue };
            let answer = if choices.below(4) == 1 { self.bent(answer, choices) } else { answer };
            self.inject(end, &answer, &mut Choices(&[]));
        }
    }

    /// What bears the third builder's name is signed again.
    fn bent(&self, message: Message, choices: &mut Choices) -> Message {
        let bends: &[Bend] = if choices.flag() { &Bend::LISTS } else { &Bend::NUMBERS };
        let bend = *choices.pick(bends).expect("there are some");
        let places = message.encoded_len().min(MAX_PLACES);
        let mut places = (0..places).cycle().skip(choices.below(places)).take(places);
        let mut bent = places.find_map(|at| bend.apply(&message, at)).unwrap_or(message);
        let key = self.puppets_key();
        match &mut bent {
            Message::Heartbeat(
                HeartbeatMessage::Answer(beat, _) | HeartbeatMessage::Beat(beat),
            ) if beat.builder == key.index() => {
                *beat = Arc::new(Heartbeat::new(&key, beat.stamp, beat.status, beat.root));
            }
            Message::Carry(CarryMessage::Reply(_, statement))
                if statement.builder == key.index() =>
            {
                let signature = key.sign_bytes(&Statement::signed_bytes(statement.root()));
                Arc::make_mut(statement).signature = signature;
            }
            _ => {}
        }
        bent
    }
}
