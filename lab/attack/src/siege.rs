//! Gives hostile relays the outbound slots of honest nodes.
//!
//! A settled node dials nobody new, so a relay that joins later is only ever its guest. Here each
//! node is restarted with the relays among the peers that it remembers, as if it had drawn them.

use std::io;

use ferro_launcher::{LocalNetwork, NetworkError};
use ferro_store::DataDir;
use ferro_wire::Contact;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// Restarts every node with `hostile_each` of `hostile` in its `slots` outbound slots, and honest
/// nodes in the rest. Those come earlier in the list, so the honest links join all nodes together.
pub fn besiege(
    network: &mut LocalNetwork,
    hostile: &[Contact],
    (hostile_each, slots): (usize, usize),
    seed: u64,
) -> Result<(), NetworkError> {
    let honest = network.directory().contacts()?;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..honest.len()).for_each(|index| network.kill(index));
    for index in 0..honest.len() {
        let friends = honest[..index].choose_multiple(&mut rng, slots.saturating_sub(hostile_each));
        let peers = friends.chain(hostile.choose_multiple(&mut rng, hostile_each));
        let lines: String = peers.map(|contact| format!("{contact}\n")).collect();
        let datadir = DataDir::lock(&network.nodes()[index].datadir).map_err(io::Error::other)?;
        datadir.remember("contacts", lines.as_bytes())?;
        drop(datadir);
        network.restart(index)?;
    }
    (0..honest.len()).try_for_each(|index| network.wait_for(index))
}
