//! A new record stays in delivery's hands until it has had time to leave, whatever its rank.

use super::copies::rig;
use super::*;
use crate::Effect;

#[test]
fn a_new_record_is_not_taken_from_delivery_for_its_rank() {
    let mut rig = rig();
    let forgotten = |rig: &mut Rig| {
        let effects = std::iter::from_fn(|| rig.saved.poll_effect());
        effects.filter(|effect| matches!(effect, Effect::Forget(_))).count()
    };
    for at in 0..5 {
        rig.submit(&[&spend(&[coin(at)], 1_000).build()]).unwrap();
        assert!(rig.relay(&[&spend(&[coin(at)], 9_000).build()]));
    }
    rig.run_for(Duration::from_secs(1));
    assert_eq!((rig.saved.stats().waiting, forgotten(&mut rig)), (5, 0));
    rig.run_for(Duration::from_secs(30));
    assert!(forgotten(&mut rig) > 0, "their memory is given back");
}
