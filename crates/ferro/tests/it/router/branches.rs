//! A member that is behind, or on a branch that loses, changes no answer and tells no event.

use super::*;
use crate::gateway::knows;
use crate::watching::Events;

/// A group, and two builders.
struct Split {
    group: Group,
}

impl Split {
    fn start() -> Self {
        let network = Network::start("--nodes 5 --builders 2 --group 3");
        let group = Group { gateway: network.gateway(2.., 2), network };
        group.until_healthy();
        Self { group }
    }

    /// The builder whose branch loses, and the member that follows it there.
    fn losers(&self) -> [&Node; 2] {
        [1, 4].map(|index| &self.group.network[index])
    }

    /// The other builder, and the other members.
    fn winners(&self) -> [&Node; 3] {
        [0, 2, 3].map(|index| &self.group.network[index])
    }

    /// Gives the losers a block of their own, and leaves every node cut off. A gateway that `sees` them meanwhile
    /// shows that block.
    fn make_losing_block(&self, txs: &[&Tx], sees: bool) -> String {
        let [builder, member] = self.losers();
        self.winners().into_iter().for_each(cut_off);
        self.losers().into_iter().for_each(reconnect);
        let block = builder.mine_only(txs.iter().copied());
        until("the losing block", || member.tip() == block);
        if sees {
            self.until_tip_is(&block);
        }
        self.losers().into_iter().for_each(cut_off);
        block
    }

    /// Has the winners go on without the losers.
    fn make_winning_block(&self, txs: &[&Tx]) -> String {
        self.losers().into_iter().for_each(cut_off);
        self.winners().into_iter().for_each(reconnect);
        let block = self.group.builder().mine_only(txs.iter().copied());
        until("the winning block", || self.winners().iter().all(|node| node.tip() == block));
        block
    }

    #[track_caller]
    fn until_tip_is(&self, block: &str) {
        until("the tip", || self.group.insist("getbestblockhash", json!([])) == Ok(json!(block)));
    }

    /// The events up to that of a new payment, which comes after all that the members have told so far.
    fn told(&self, events: &mut Events, kinds: &[&str]) -> Vec<Value> {
        let (mark, kinds) = (payment(99, 1_000), [kinds, &["saved", "missed"]].concat());
        self.group.save([&mark]);
        let told = std::iter::repeat_with(|| events.next_of(&kinds));
        told.take_while(|event| event["txids"] != ids([&mark])).collect()
    }

    /// A payment that every member has saved.
    fn save_everywhere(&self) -> Tx {
        let tx = payment(1, 1_000);
        self.group.save([&tx]);
        until("its copies", || self.group.network[2..].iter().all(|member| knows(member, &tx)));
        tx
    }
}

fn of_kind<'a>(events: &'a [Value], kind: &str) -> Vec<&'a Value> {
    events.iter().filter(|event| event["event"] == kind).collect()
}

#[test]
fn a_lost_branch_neither_moves_the_tip_on_a_tie_nor_confirms_a_payment() {
    let (split, lost) = (Split::start(), payment(1, 1_000));
    let group = &split.group;
    let first = split.make_winning_block(&[&payment(1, 2_000)]);
    split.until_tip_is(&first);
    split.make_losing_block(&[&lost], false);
    assert_eq!(group.gateway.call("waitfornewblock", json!([1_000, first]))["hash"], first);
    split.until_tip_is(&split.make_winning_block(&[]));
    let answer = || group.gateway.try_call("getrawtransaction", json!([id(&lost), 1]));
    until("a denial", || match answer() {
        Err(CallError::Rpc(error)) => error.code == -5,
        other => panic!("{other:?}"),
    });
}

#[test]
fn a_lost_branch_tells_of_no_confirmation() {
    let split = Split::start();
    let tx = split.save_everywhere();
    let mut events = Events::open(&split.group.gateway, "", None);
    split.make_winning_block(&[]);
    split.until_tip_is(&split.make_winning_block(&[]));
    split.make_losing_block(&[&tx], false);
    until("its confirmation", || split.losers()[1].status(&tx)["state"] == "confirmed");
    split.winners().into_iter().for_each(reconnect);
    assert_eq!(of_kind(&split.told(&mut events, &["confirmed"]), "confirmed"), [""; 0]);
    split.make_winning_block(&[&tx]);
    let mut told = std::iter::repeat_with(|| events.next_of(&["confirmed", "missed"]));
    assert_eq!(told.find(|event| event["event"] == "confirmed").unwrap()["height"], 3);
}

#[test]
fn a_member_on_an_old_tip_tells_of_no_displacement_and_judges_nothing() {
    let split = Split::start();
    let (group, paid) = (&split.group, split.save_everywhere());
    let mut events = Events::open(&group.gateway, "", None);
    split.make_winning_block(&[&paid]);
    split.until_tip_is(&group.builder().mine(5)[4]);
    assert_eq!(group.verdict([&payment(1, 2_000)]), "bad-txns-inputs-missingorspent");
    assert_eq!(group.gateway.status(&paid)["confirmations"], 6);

    let [builder, behind] = split.losers();
    group.until_warned(&format!("{} is not on the best tip", behind.entry.rpc));
    split.winners().into_iter().for_each(cut_off);
    split.losers().into_iter().for_each(reconnect);
    builder.accept([&payment(1, 9_000)]);
    until("the displacement", || behind.status(&paid)["state"] == "waiting");
    split.make_winning_block(&[]);
    assert_eq!(of_kind(&split.told(&mut events, &["displaced"]), "displaced"), [""; 0]);

    // With nobody else to take it, a rescue is still sent, but not vouched for.
    split.winners()[1..].iter().for_each(|member| member.kill());
    let rescue = payment(3, 1_000);
    assert_eq!(group.gateway.error("submitpackage", json!([hexes([&rescue])])).code, -20);
    until("the rescue", || behind.holds([&rescue]));
    // That member cannot cover for those that have the blocks.
    events.next("missed");
}

#[test]
fn a_confirmation_that_was_shown_is_not_taken_back_by_a_read() {
    let split = Split::start();
    split.make_losing_block(&[&split.save_everywhere()], true);
    split.losers()[1].kill();
    split.winners().into_iter().for_each(reconnect);
    assert_eq!(split.group.gateway.error("getblockcount", json!([])).code, -28);
}

#[test]
fn a_listener_is_not_left_with_a_confirmation_that_only_a_lost_member_had() {
    let split = Split::start();
    let tx = split.save_everywhere();
    let mut events = Events::open(&split.group.gateway, "", None);
    split.make_losing_block(&[&tx], true);
    until("its confirmation", || split.losers()[1].status(&tx)["state"] == "confirmed");
    split.make_winning_block(&[]);
    split.until_tip_is(&split.make_winning_block(&[]));
    let told = split.told(&mut events, &["confirmed", "unconfirmed"]);
    assert!(told.last().is_none_or(|event| event["event"] != "confirmed"), "{told:?}");
    assert_eq!(split.group.gateway.status(&tx)["state"], "pooled");
}

#[test]
fn a_block_is_not_denied_while_its_only_holder_is_still_on_it_or_down() {
    let split = Split::start();
    let (group, holder) = (&split.group, split.losers()[1]);
    let stale = split.make_losing_block(&[&payment(0, 1_000)], false);
    split.make_winning_block(&[]);
    let tip = split.make_winning_block(&[]);
    split.until_tip_is(&tip);
    let code = |hash: &str| group.gateway.error("getblockheader", json!([hash])).code;
    assert_eq!(code(&stale), -28);
    holder.kill();
    assert_eq!(code(&stale), -28);

    holder.start();
    until("its return", || holder.tip() == tip);
    assert_eq!(group.insist("getblockheader", json!([stale])).unwrap()["confirmations"], -1);
    until("a denial", || code(&"1".repeat(64)) == -5);
}
