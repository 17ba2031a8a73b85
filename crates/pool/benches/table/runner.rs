//! Runs each scenario in a fresh process, for each pool in turn, and prints one table.
//!
//! An argument keeps only the scenarios whose name contains it.

use std::env;
use std::process::{Command, Stdio};

use cpu_time::ProcessTime;

const SEEDS: [u64; 3] = [1, 2, 3];
const CHILD_FLAG: &str = "--child";

/// A named run, which takes a seed and calls [`report`] for each of its figures.
pub type Scenario = (&'static str, fn(u64));

/// One figure: for each pool, its value with each seed.
struct Row {
    label: String,
    values: Vec<Vec<f64>>,
}

pub fn run(pools: &[(&str, Vec<Scenario>)]) {
    let args: Vec<String> = env::args().skip(1).filter(|arg| arg != "--bench").collect();
    if let [flag, numbers @ ..] = &args[..]
        && flag == CHILD_FLAG
    {
        let number = |at: usize| numbers[at].parse::<usize>().expect("a pool, scenario and seed");
        return pools[number(0)].1[number(1)].1(number(2) as u64);
    }

    let mut rows = Vec::new();
    for (scenario, (name, _)) in pools[0].1.iter().enumerate() {
        if args.first().is_some_and(|wanted| !name.contains(wanted)) {
            continue;
        }
        eprintln!("{name}");
        for seed in SEEDS {
            for pool in 0..pools.len() {
                for (label, value) in run_child(pool, scenario, seed) {
                    row(&mut rows, label, pools.len()).values[pool].push(value);
                }
            }
        }
    }
    print_table(pools.iter().map(|(name, _)| *name).collect(), &mut rows);
}

pub fn report(label: &str, value: f64) {
    println!("{label}\t{value}");
}

/// Runs `work`, and returns with its result the seconds of CPU that it took, kernel included.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = ProcessTime::now();
    let result = work();
    (result, start.elapsed().as_secs_f64())
}

fn run_child(pool: usize, scenario: usize, seed: u64) -> Vec<(String, f64)> {
    let mut child = Command::new(env::current_exe().expect("the benchmark can find itself"));
    child.arg(CHILD_FLAG).args([pool.to_string(), scenario.to_string(), seed.to_string()]);
    let output = child.stderr(Stdio::inherit()).output().expect("the benchmark can start itself");
    assert!(output.status.success(), "a check failed; replay it with {child:?}");
    let figure = |line: &str| {
        let (label, value) = line.split_once('\t').expect("a label and a value");
        (label.to_owned(), value.parse().expect("a number"))
    };
    String::from_utf8_lossy(&output.stdout).lines().map(figure).collect()
}

fn row(rows: &mut Vec<Row>, label: String, pools: usize) -> &mut Row {
    let at = rows.iter().position(|row| row.label == label).unwrap_or_else(|| {
        rows.push(Row { label, values: vec![Vec::new(); pools] });
        rows.len() - 1
    });
    &mut rows[at]
}

fn print_table(names: Vec<&str>, rows: &mut [Row]) {
    let ratio = if names.len() > 1 { " ratio of medians |" } else { "" };
    println!("| min / median / max | {} |{ratio}", names.join(" | "));
    println!("|---|{}", "---|".repeat(2 * names.len() - 1));
    for Row { label, values } in rows {
        values.iter_mut().for_each(|values| values.sort_by(f64::total_cmp));
        let cell = |values: &Vec<f64>| values.iter().map(rounded).collect::<Vec<_>>().join(" / ");
        let mut cells: Vec<_> = values.iter().map(cell).collect();
        if let [ours, theirs] = &values[..] {
            cells.push(rounded(&(ours[ours.len() / 2] / theirs[theirs.len() / 2])));
        }
        println!("| {label} | {} |", cells.join(" | "));
    }
}

/// Three significant digits, or all of a whole part that has more.
fn rounded(value: &f64) -> String {
    let decimals = (2.0 - value.log10().floor()).clamp(0.0, 3.0) as usize;
    format!("{value:.decimals$}")
}
