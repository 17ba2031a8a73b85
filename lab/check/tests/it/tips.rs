//! Tips, as several files saw them.

use ferro_check::Check;
use serde_json::{Value, json};

use crate::expect;
use crate::story::{SECOND, Story, block, hash, judge_files, tip};

#[test]
fn a_tip_that_does_not_advance_or_agree() {
    expect(&[Check::Tips], |story| story.add("", tip(2 * SECOND, 0, 101)));
    expect(&[Check::Tips], |story| story.set("end", "/drained/tips/1/1", json!(hash(1))));
    expect(&[Check::Tips], |story| story.set("end", "/drained/tips/1/1", Value::Null));
}

#[test]
fn a_restart_that_another_file_saw_explains_only_its_own_change_of_tip() {
    // Node 1 is down from 20 s to 21 s, and comes back on block 101.
    let broken = |steps: [(u64, u8); 2]| {
        let [from, to] = steps.map(|(at_s, block)| tip(at_s * SECOND, 1, block));
        let polls = format!("{}\n{from}\n{to}\n", json!({"unix_us": 0}));
        judge_files(&[Story::new().text(), polls]).broken()
    };
    assert_eq!(broken([(19, 1), (22, 101)]), []);
    assert_eq!(broken([(19, 2), (22, 1)]), [Check::Tips]);
    assert_eq!(broken([(18, 1), (19, 101)]), [Check::Tips]);
    assert_eq!(broken([(19, 101), (22, 1)]), [Check::Tips]);
    assert_eq!(broken([(22, 101), (23, 1)]), [Check::Tips]);
}

#[test]
fn a_restart_does_not_excuse_a_step_that_only_two_files_together_show() {
    // Node 1 is down from 20 s to 21 s, comes back on block 101, and shows block 2 at 23 s.
    let broken = |files: &[&[(u64, u8)]]| {
        let mut story = Story::new();
        story.add("", block(3, 2, 3, &[]));
        story.add("", block(102, 101, 2, &[]));
        let polls = files.iter().map(|polls| {
            let tips = polls.iter().map(|(at_ms, block)| tip(at_ms * 1_000, 1, *block));
            let lines = [json!({"unix_us": 0})].into_iter().chain(tips);
            lines.map(|line| format!("{line}\n")).collect()
        });
        judge_files(&polls.chain([story.text()]).collect::<Vec<String>>()).broken()
    };
    assert_eq!(broken(&[&[(19_000, 3), (24_000, 2)]]), []);
    assert_eq!(broken(&[&[(19_000, 3), (24_000, 102)]]), [Check::Tips]);
    assert_eq!(broken(&[&[(19_000, 3), (20_500, 0), (22_000, 1)]]), [Check::Tips]);
    assert_eq!(broken(&[&[(19_000, 3), (24_000, 2)], &[(22_000, 0)]]), [Check::Tips]);
    assert_eq!(broken(&[&[(10_000, 3), (24_000, 2)], &[(15_000, 2)]]), [Check::Tips]);
    // Block 77 was never recorded.
    assert_eq!(broken(&[&[(19_000, 3), (24_000, 102)], &[(23_500, 77)]]), [Check::Tips]);
}

#[test]
fn polls_that_overlap_may_have_been_answered_in_either_order() {
    // Node 1 is absent at 20 s, comes back on block 101 at 21 s, and shows block 2 at 23 s.
    let broken = |at_ms: u64, took_ms: u64, block| {
        let mut poll = tip(at_ms * 1_000, 1, block);
        poll["tip"]["took_us"] = json!(took_ms * 1_000);
        let polls = format!("{}\n{}\n{poll}\n", json!({"unix_us": 0}), tip(0, 1, 0));
        judge_files(&[Story::new().text(), polls]).broken()
    };
    assert_eq!(broken(23_010, 11, 101), []);
    assert_eq!(broken(23_010, 9, 101), [Check::Tips]);
    // The process that was killed may have given this answer.
    assert_eq!(broken(20_010, 11, 2), []);
    assert_eq!(broken(20_010, 9, 2), [Check::Tips]);
}

#[test]
fn a_fall_that_only_two_files_together_show_needs_no_restart_to_be_found() {
    let polls = format!("{}\n{}\n", json!({"unix_us": 0}), tip(2 * SECOND, 0, 101));
    assert_eq!(judge_files(&[Story::new().text(), polls]).broken(), [Check::Tips]);
}

/// Node 1 is absent at 20 s, comes back on block 101 (height 1) at 21 s, and shows block 2 at 23 s.
/// Blocks 2 and 102 have height 2, and block 3 has height 3.
fn broken_by(files: &[&[Value]]) -> Vec<Check> {
    let mut story = Story::new();
    story.add("", block(3, 2, 3, &[]));
    story.add("", block(102, 101, 2, &[]));
    let files = files.iter().map(|events| {
        let lines = [json!({"unix_us": 0})].into_iter().chain(events.iter().cloned());
        lines.map(|line| format!("{line}\n")).collect()
    });
    judge_files(&files.chain([story.text()]).collect::<Vec<String>>()).broken()
}

fn poll(at_ms: u64, took_ms: u64, block: u8) -> Value {
    let mut poll = tip(at_ms * 1_000, 1, block);
    poll["tip"]["took_us"] = json!(took_ms * 1_000);
    poll
}

fn down(at_ms: u64) -> Value {
    json!({"liveness": {"at_us": at_ms * 1_000, "node": 1, "running": false}})
}

#[test]
fn overlapping_polls_of_equal_height_are_wrong_in_either_order() {
    assert_eq!(broken_by(&[&[poll(19_000, 0, 3), poll(23_010, 11, 102)]]), [Check::Tips]);
}

#[test]
fn a_poll_across_a_restart_that_neither_process_could_have_answered() {
    // The old process would have gone from 3 to 2, or the new one from 2 to 1.
    assert_eq!(broken_by(&[&[poll(19_000, 0, 3), poll(20_010, 11, 2)]]), [Check::Tips]);
}

#[test]
fn a_pause_that_one_file_saw_does_not_hide_its_own_fall() {
    let paused = [poll(23_100, 0, 3), down(23_200), poll(23_300, 0, 2)];
    assert_eq!(broken_by(&[&[poll(19_000, 0, 2), poll(24_000, 0, 3)], &paused]), [Check::Tips]);
}

#[test]
fn an_outage_before_the_first_answer_excuses_nothing() {
    assert_eq!(
        broken_by(&[&[down(23_500), poll(23_600, 100, 3), poll(24_000, 0, 2)]]),
        [Check::Tips]
    );
}

#[test]
fn each_of_those_passes_without_its_one_wrong_poll() {
    assert_eq!(broken_by(&[&[poll(19_000, 0, 3), poll(23_010, 11, 2)]]), []);
    assert_eq!(broken_by(&[&[poll(19_000, 0, 3), poll(20_010, 11, 101)]]), []);
    let paused = [poll(23_100, 0, 3), down(23_200)];
    assert_eq!(broken_by(&[&[poll(19_000, 0, 2), poll(24_000, 0, 3)], &paused]), []);
    assert_eq!(broken_by(&[&[down(23_500), poll(23_600, 100, 3)]]), []);
}

#[test]
fn two_polls_across_a_restart_that_only_the_old_process_could_have_answered() {
    // The new process is still at height 1 afterwards, so the old one showed both 2 and 102.
    let a = [poll(19_000, 0, 1), poll(20_010, 11, 2)];
    assert_eq!(broken_by(&[&a, &[poll(20_020, 21, 102)]]), [Check::Tips]);
}

#[test]
fn one_restart_that_two_files_saw_is_not_two() {
    let back = json!({"at_us": 21_010_000, "node": 1, "absent_us": 20_005_000, "hash": hash(101)});
    let fall = [poll(19_000, 0, 3), poll(20_010, 11, 2)];
    assert_eq!(broken_by(&[&fall]), [Check::Tips]);
    assert_eq!(broken_by(&[&fall, &[json!({"returned": back})]]), [Check::Tips], "second witness");
}

#[test]
fn unrecorded_blocks_and_missing_durations_hide_nothing() {
    let [a, b, c] =
        [(24_000, 3), (25_000, 77), (26_000, 2)].map(|(at, block)| tip(at * 1_000, 1, block));
    assert_eq!(broken_by(&[&[a.clone(), c.clone()], &[b]]), [Check::Tips]);
    assert_eq!(broken_by(&[&[a, poll(26_000, 1_900, 2)]]), [Check::Tips]);
}

#[test]
fn an_outage_seen_after_a_poll_was_asked_excuses_nothing() {
    // Node 1 returns at 21 s and shows height 2 at 23 s. It is paused, which only `load` sees. It
    // then shows `last` and is killed; the observer notes that just before `load` stamps the answer.
    let broken = |last| {
        let up =
            |at_ms: u64| json!({"liveness": {"at_us": at_ms * 1_000, "node": 1, "running": true}});
        let load = [
            poll(19_000, 1, 3),
            poll(20_990, 1, 101),
            down(23_050),
            up(24_010),
            poll(24_010, 20, last),
        ];
        let load = [json!({"unix_us": 0})].into_iter().chain(load).map(|line| format!("{line}\n"));
        let mut story = Story::new();
        story.add("", block(3, 2, 3, &[]));
        story.add("", down(24_005));
        story.add("", up(25_000));
        let back =
            json!({"at_us": 25 * SECOND, "node": 1, "absent_us": 24_500_000, "hash": hash(2)});
        story.add("", json!({"returned": back}));
        judge_files(&[load.collect(), story.text()]).broken()
    };
    assert_eq!(broken(3), []);
    assert_eq!(broken(1), [Check::Tips]);
}

#[test]
fn a_new_process_warming_up_is_not_another_restart() {
    // As in `a_poll_across_a_restart_that_neither...`, but both files then find it starting.
    let broken = |last| {
        let mut story = Story::new();
        story.add("", block(3, 2, 3, &[]));
        story.set("down", "/liveness/at_us", json!(20_030_000));
        let load =
            [json!({"unix_us": 0}), poll(19_000, 1, 3), poll(20_010, 20, last), down(20_210)];
        judge_files(&[load.map(|line| format!("{line}\n")).concat(), story.text()]).broken()
    };
    assert_eq!(broken(101), []);
    assert_eq!(broken(2), [Check::Tips]);
}

#[test]
fn an_outage_that_ended_without_a_restart_excuses_nothing() {
    let broken = |last| {
        let mut story = Story::new();
        story.add("", block(3, 2, 3, &[]));
        story.add("", down(24_000));
        story.add("", poll(25_020, 1, last));
        let load =
            [json!({"unix_us": 0}), poll(20_990, 1, 101), down(23_200), poll(25_000, 1, last)];
        judge_files(&[load.map(|line| format!("{line}\n")).concat(), story.text()]).broken()
    };
    assert_eq!(broken(3), []);
    assert_eq!(broken(1), [Check::Tips]);
}
