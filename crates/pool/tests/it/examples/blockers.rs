//! A wait list names a refused package when what kept it out has moved.

use ferro_pool::blockers::WaitList;

use super::*;

impl Rig {
    fn refuse_and_file(&mut self, list: &mut WaitList<usize>, waiter: usize, tx: &Tx) {
        let refusal = self.submit(&[tx]).expect_err("it should be refused");
        list.insert(waiter, &self.pool.blockers(std::slice::from_ref(tx), &refusal));
    }

    fn woken(&self, list: &mut WaitList<usize>) -> Vec<usize> {
        let mut woken = Vec::new();
        for change in &self.changes {
            list.handle_change(change, &self.pool, |waiter| woken.push(waiter));
        }
        woken.dedup();
        woken
    }
}

#[test]
fn a_waiter_is_named_by_its_rival_and_its_parent_but_not_by_a_stranger() {
    let (mut rig, mut list) = (Rig::new(), WaitList::new(1));
    let parent = pay([coin(5)], 500);
    rig.accept(&[&pay([coin(0), coin(1)], 9_000)]);
    rig.refuse_and_file(&mut list, 0, &pay([coin(0)], 1_000));
    rig.refuse_and_file(&mut list, 1, &pay([Utxo::of(&parent, 0)], 1_000));

    rig.accept(&[&pay([coin(2)], 500)]);
    assert_eq!(rig.woken(&mut list), []);
    rig.accept(&[&pay([coin(1)], 20_000)]);
    assert_eq!(rig.woken(&mut list), [0]);
    rig.accept(&[&parent]);
    assert_eq!(rig.woken(&mut list), [1]);
}

#[test]
fn a_round_names_what_fits_however_many_larger_and_better_packages_wait() {
    let (mut rig, mut list) = (Rig::with(|limits| limits.max_vbytes = 2_000), WaitList::new(1));
    let sized = |index, fee_sat, pad| spend([coin(index)]).fee_sat(fee_sat).pad(pad).build();
    let filler = sized(100, 200_000, 300);
    rig.accept(&[&filler]);
    rig.accept(&[&sized(101, 900_000, 1_400)]);
    for index in 0..50 {
        rig.refuse_and_file(&mut list, index as usize, &sized(index, 50_000, 800 + index as usize));
    }
    rig.refuse_and_file(&mut list, 50, &pay([coin(50)], 300));
    rig.refuse_and_file(&mut list, 51, &pay([coin(51)], 400));

    rig.mine(&[&filler]);
    assert!(rig.woken(&mut list).is_empty() && list.wants_round());
    list.start_round(&rig.pool);
    assert!(std::iter::from_fn(|| list.next_with_room(&rig.pool)).eq([51, 50]));
}
