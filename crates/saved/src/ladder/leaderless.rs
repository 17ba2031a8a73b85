//! When a member without a leader outbids a rival by itself.
//!
//! To wait can lose the coin, and to climb costs at most a rung that the wallet has signed. But the member may only be cut
//! off, and the rival may be the bump with which its wallet has ended the ladder elsewhere. So it goes by the quotes of
//! most builders, and never outbids what only its wallet can have signed, unless a router says that no call was missed.

use std::time::Duration;

use ferro_chain::{Input, OutPoint, ScriptKind, Tx, Txid};

use crate::ancestors::pooled_tx;
use crate::context::Context;
use crate::log::Log;
use crate::record::Record;

/// Elections and short outages are waited out.
const FOR_A_LEADER: Duration = Duration::from_secs(10);
/// How long a router has to bring the call that has made a rival.
const FOR_A_ROUTER: Duration = Duration::from_secs(2);
const SIGHASH_ALL: u8 = 1;

/// What is to be done about the rivals that the builders name.
pub(super) enum Ruling {
    Outbid,
    Wait,
    /// One may be the wallet's bump. So may whatever takes its place.
    Yield,
}

/// `refused_for` is how long the rung has been refused. `awaits_gossip` while a rival that is unknown may yet be shown.
pub(super) fn rule(
    (ladder, rivals): (&Record, &[Txid]),
    (refused_for, awaits_gossip): (Duration, bool),
    log: &dyn Log,
    cx: &Context<'_>,
) -> Ruling {
    let known = Vec::from_iter(rivals.iter().filter_map(|txid| pooled_tx(cx.pool, txid)));
    if !log.misses_nothing() && known.iter().any(|rival| is_wallets_own(rival, ladder, cx)) {
        return Ruling::Yield;
    }
    let has_waited = log.time_without_leader() >= FOR_A_LEADER && refused_for >= FOR_A_ROUTER;
    let is_clear = !log.lacks_block() && (known.len() == rivals.len() || !awaits_gossip);
    if has_waited && is_clear { Ruling::Outbid } else { Ruling::Wait }
}

/// Whether all of `rival` is signed by a key whose coin a rung spends. A script or an anchor proves nothing, and nor does a
/// parent's input: others can spend those.
fn is_wallets_own(rival: &Tx, ladder: &Record, cx: &Context<'_>) -> bool {
    let is_of_a_rung =
        |coin| ladder.rungs().iter().any(|rung| rung.child.outpoints().any(|own| own == coin));
    let mut inputs = rival.inputs().filter(|input| is_of_a_rung(input.outpoint));
    inputs
        .any(|input| kind_of(input.outpoint, ladder, cx).is_some_and(|kind| signs_all(kind, input)))
}

fn kind_of(coin: OutPoint, ladder: &Record, cx: &Context<'_>) -> Option<ScriptKind> {
    match ladder.find(&coin.txid).cloned().or_else(|| pooled_tx(cx.pool, &coin.txid)) {
        Some(parent) => Some(ScriptKind::of(parent.output(coin.vout)?.script)),
        None => Some(cx.chain.coin(&coin)?.script.kind()),
    }
}

/// Whether a valid input of this kind has one key's signature, which no other transaction could reuse.
fn signs_all(kind: ScriptKind, input: Input<'_>) -> bool {
    // A simulated signature begins with a zero, and signs the txid.
    let is_whole = |signature: &[u8]| matches!(signature, [0, ..] | [.., SIGHASH_ALL]);
    match (kind, &Vec::from_iter(input.witness.iter())[..], input.script_sig) {
        (ScriptKind::P2wpkh, [signature, _], _) => is_whole(signature),
        (ScriptKind::P2sh, [signature, _], [_, script @ ..]) => {
            ScriptKind::of(script) == ScriptKind::P2wpkh && is_whole(signature)
        }
        (ScriptKind::Taproot, [signature], _) => {
            signature.len() == 64 || signature.last() == Some(&SIGHASH_ALL)
        }
        (ScriptKind::P2pkh, [], [len, rest @ ..]) => {
            rest.get(..usize::from(*len)).is_some_and(is_whole)
        }
        _ => false,
    }
}
