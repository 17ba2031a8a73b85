//! Version 3 transactions (rule 3, BIP 431): one parent and one small child, so that the child can
//! always be outbid cheaply.

use ferro_chain::Tx;

use super::inputs::Resolved;
use crate::graph::Stage;
use crate::{Pool, Reason, Refusal};

pub const VERSION: u32 = 3;

/// Checks every newcomer, and removes from `stage` the siblings that they displace.
pub fn check(
    pool: &Pool,
    resolved: &Resolved,
    stage: &mut Stage,
    first_new: usize,
) -> Result<(), Refusal> {
    for (node, new) in (first_new..).zip(&resolved.newcomers) {
        let violation = |detail: &str| Err(Refusal::of(new.tx, Reason::TrucViolation, detail));
        let nodes = stage.nodes();
        let is_truc = |node: usize| -> bool {
            let tx: &Tx = match nodes[node].slot {
                Some(slot) => pool.tx_at(slot),
                None => resolved.newcomers[node - first_new].tx,
            };
            tx.version() == VERSION
        };
        if nodes[node].parents.iter().any(|&parent| is_truc(parent) != is_truc(node)) {
            return violation("version 3 may have unconfirmed relatives only of version 3");
        }
        if !is_truc(node) {
            continue;
        }
        let (parent, most_vbytes) = match nodes[node].parents[..] {
            [] => (None, pool.limits.truc_vbytes),
            [parent] if nodes[parent].parents.is_empty() => {
                (Some(parent), pool.limits.truc_child_vbytes)
            }
            _ => return violation("it has more than one unconfirmed ancestor"),
        };
        if new.tx.vsize() > most_vbytes {
            return violation(&format!("it has {} vbytes, over {most_vbytes}", new.tx.vsize()));
        }
        let Some(parent) = parent else { continue };
        for sibling in parent + 1..node {
            let other = &stage.nodes()[sibling];
            if !other.parents.contains(&parent) || (other.is_removed && sibling < first_new) {
                continue;
            }
            if sibling >= first_new || !pool.limits.defences.sibling_eviction {
                return violation("its parent has another child");
            }
            stage.remove(sibling);
            stage.remove_descendants();
        }
    }
    Ok(())
}
