//! A group that goes on without a silent member, on its operator's word.

use super::*;

#[test]
fn a_resumed_group_denies_no_record_until_the_silent_member_is_back_or_written_off() {
    for returns in [true, false] {
        let (mut group, unknown) = (Group::new(7), spend(Utxo::genesis(9), 1_000));
        let [survivor, restarted, silent] = group.roles();
        let denials = |group: &mut Group| {
            group.run_ms(3_000);
            let status = |host| group.call(host, Call::PackageStatus(unknown.txid()));
            [survivor, restarted].map(status).map(|it| matches!(it, Reply::PackageStatus(None)))
        };
        [silent, restarted].into_iter().for_each(|host| group.rig.kill(host, usize::MAX));
        group.rig.start(restarted);
        group.run_ms(3_000);
        assert!(matches!(group.call(restarted, Call::ResumeGroup), Reply::Resumed(Ok(()))));
        assert_eq!(denials(&mut group), [false; 2]);
        assert!(group.submit(&spend(Utxo::genesis(1), 1_000)));

        match returns {
            true => group.rig.start(silent),
            false => _ = group.call(survivor, Call::MarkComplete),
        }
        assert_eq!(denials(&mut group), [true; 2]);
    }
}
