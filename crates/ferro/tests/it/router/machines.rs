//! Members whose disks hang, whose machines reboot, or whose clocks are wrong.

use std::time::Duration;
use std::{fs, thread};

use super::*;
use crate::gateway::knows;
use crate::tap::Tap;
use crate::tools;

/// A library that makes reads and syncs wait for as long as the file `$HUNG` exists.
const HANGING: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HUNG"), F_OK)) usleep(10000); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *to, size_t n, off_t at) { hang(); return syscall(SYS_pread64, fd, to, n, at); }
"#;

/// A group whose members' disks can [`hang`].
fn with_frail_disks(size: usize) -> Group {
    let network = Network::start(&format!("--nodes {} --builders 1 --group {size}", size + 1));
    let [source, library] = ["hanging.c", "hanging.so"].map(|name| network.dir().join(name));
    fs::write(&source, HANGING).unwrap();
    tools::output(tools::command("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
    network[1..].iter().for_each(Node::kill);
    for member in &network[1..] {
        let (library, switch) = (library.display(), member.entry.datadir.with_extension("hung"));
        member.spawn_after(&format!("export LD_PRELOAD='{library}' HUNG='{}'", switch.display()));
    }
    Group::of(network, size / 2 + 1)
}

fn hang(member: &Node) {
    fs::write(member.entry.datadir.with_extension("hung"), "").unwrap();
}

fn mend(member: &Node) {
    fs::remove_file(member.entry.datadir.with_extension("hung")).unwrap();
}

#[test]
fn a_record_that_only_a_hung_leader_has_holds_up_no_refill_and_no_later_change() {
    let group = with_frail_disks(5);
    let [early, stuck, late] = [0, 1, 2].map(|coin| payment(coin, 500));
    group.save([&early]);
    let [hung, emptied, ..] = group.by_rank()[..] else { unreachable!() };
    hang(hung);
    thread::scope(|scope| {
        let call = scope.spawn(|| hung.try_call("submitpackage", json!([hexes([&stuck])])));
        group.until_led_by_another(hung);
        group.until_warned(&hung.entry.rpc);
        emptied.kill();
        emptied.wipe();
        emptied.start();
        group.save([&late]);
        until("the refill", || knows(emptied, &early) && knows(emptied, &late));
        mend(hung);
        drop(call.join());
    });
    group.until_healthy();
    until("the hung member to catch up", || knows(hung, &late));
}

#[test]
fn members_that_lack_a_record_do_not_answer_in_the_place_of_its_hung_holder() {
    let (group, tx) = (with_frail_disks(3), payment(0, 500));
    let [holder, emptied, absent] = group.by_rank()[..] else { unreachable!() };
    absent.kill();
    group.save([&tx]);
    hang(holder);
    emptied.kill();
    emptied.wipe();
    [emptied, absent].into_iter().for_each(Node::start);
    // The second call meets whatever the first has waited for.
    for _ in 0..2 {
        match group.gateway.try_call("listpackages", json!([])) {
            Ok(listing) => assert_eq!(listing["total"], 1),
            Err(error) => assert!(matches!(error, CallError::Rpc(error) if error.code == -28)),
        }
        let status = group.gateway.try_call("getpackagestatus", json!([id(&tx)]));
        assert!(!matches!(status, Err(CallError::Rpc(error)) if error.code == -5));
    }
    // It was merely slow, and has not been given up.
    mend(holder);
    until("the copies", || group.members().iter().all(|member| knows(member, &tx)));
    assert!(group.has(&tx));
}

#[test]
fn a_member_whose_machine_has_rebooted_is_not_tried_on_each_old_connection() {
    const CONNECTIONS: usize = 64;
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let tap = |member| Tap::new(member, "getblockcount", Duration::from_secs(1));
    let taps = Vec::from_iter(network[1..].iter().map(tap));
    let gateway = network.gateway_to(&Vec::from_iter(taps.iter().map(|tap| tap.entry.clone())), 2);
    let group = Group { gateway, network };
    group.until_healthy();
    thread::scope(|scope| {
        let call = || group.gateway.try_call("getblockcount", json!([]));
        (0..CONNECTIONS).for_each(|_| _ = scope.spawn(call));
    });
    taps.iter().for_each(Tap::reboot);
    let tip = group.builder().mine_only([]);
    until("a member to be heard", || {
        group.gateway.try_call("waitfornewblock", json!([1])).unwrap_or_default()["hash"] == tip
    });
    for tap in &taps {
        assert!(tap.resets() < CONNECTIONS / 2, "{} calls were lost", tap.resets());
    }
}

#[test]
fn a_call_follows_one_that_a_leader_with_a_fast_clock_has_judged() {
    if !tools::has("faketime", &["faketime", "--version"]) {
        return;
    }
    let (group, package) = (Group::start(), rescue(0, 1, 5_000));
    let restart_all = |start: &dyn Fn(&Node)| {
        group.members().iter().for_each(Node::kill);
        group.members().iter().for_each(start);
        until("the restarts", || group.members().iter().all(Node::answers));
        group.until_healthy();
    };
    restart_all(&|member| member.spawn_ahead_by(3_600));
    group.save(&package);
    drop(group.insist("abandonpackage", json!([id(&package[1])])));
    assert!(!group.has(&package[1]));
    // One clock stays wrong, and its member is still used.
    let fast = &group.members()[0];
    restart_all(&|member| match member.entry.rpc == fast.entry.rpc {
        true => member.spawn_ahead_by(3_600),
        false => member.spawn(),
    });
    group.members()[1].kill();
    group.save(&package);
    assert!(group.has(&package[1]));
    until("its copy", || knows(fast, &package[1]));
}
