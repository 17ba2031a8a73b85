//! A refill has pieces of two kinds.

use super::*;

#[test]
fn no_piece_of_packages_is_taken_for_one_of_watches() {
    let (mut leader, mut member) = (Rig::leader(), Rig::leader());
    for cursor in (0..=u8::MAX).map(|low| 1 << 60 | u64::from(low)) {
        let (piece, _) = leader.with(|saved, cx| saved.snapshot_piece(0, cursor, cx)).unwrap();
        member.with(|saved, cx| saved.apply_piece(&piece, cx)).unwrap();
        assert!(member.saved.can_apply(), "at {cursor:x}");
    }
}
