//! Strangers are many people, and one's call must not make another's record worse.

use super::*;
use crate::PackageState::{Pooled, Waiting};

#[test]
fn naming_a_parent_hides_no_added_coin() {
    for is_confirmed in [true, false] {
        let mut rig = Rig::new(Limits::default());
        let commitment = spend(&[coin(0)], 500).outputs(2).build();
        let [htlc, partners_own] = [0, 1].map(|vout| Utxo::of(&commitment, vout));
        if is_confirmed {
            rig.mine(&[&commitment])
        } else {
            assert!(rig.relay(&[&commitment]))
        }
        let claim = spend(&[Utxo::of(&commitment, 0)], 2_000).build();
        rig.submit_as_stranger(&[&claim]).unwrap();
        rig.submit_as_stranger(&[&commitment, &spend(&[htlc, partners_own], 5_000).build()])
            .unwrap();
        assert_eq!(rig.state(&claim), Some(Waiting));

        let cycler = spend(&[Utxo::of(&commitment, 1)], 9_000).build();
        assert!(rig.relay(&[&cycler]));
        rig.settle();
        assert_eq!(rig.state(&claim), Some(Pooled));
    }
}
