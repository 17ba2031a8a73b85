# Cases by feature

The black-box cases lay in 91 files, many named for the search that had found them. Most imported steps from other files of cases, and 49 then had to clear
the list of cases that the import had filled. Fifteen files had a loop of their own for verdicts, with two runners above those.

## Options

| Option | Outcome |
|---|---|
| One file for each feature | Not done. Files give the same names to different steps (`state`, `restart`, `promise`), so cases would have had to be edited. |
| Each case as a plain pytest function, with nodes as fixtures | Not done. A case needs its own network namespace and must be killed with all its children, so it needs a process. Most build their network twice, for a control. |
| **A folder for each feature, and pytest starts a process for each case** | Chosen. Fixtures give the cores and the namespace. Steps that two files use are modules in `steps`, and seven decorators replace the loops. |

A script did the move. It also removed 21 steps that were word for word the same as another. Steps that only resemble each other remain, among them three Noise handshakes.

## That nothing changed

A second program compared the two trees. There were 795 cases before and after, with the same names and, but for the decorator, the same syntax trees.
For 771, so was every definition that they reach. The other 24 reach one of five edited steps: three that start their case again in a namespace, the path of the alerts, and a list of ports.
The thirteen classes for verdicts became two. CI chose the same cases, and expected the same ones to fail.

On six busy cores CI's 272 cases took 14 minutes: 262 passed, and of ten open bugs' cases two did not show their bug, as under the old runner. The cases take 2,520 s in all,
and the longest 115 s. The 31 that had a runner of their own now share the workers with the rest.

Of the cases outside CI, 167 ran as well, with at least one from every file but three that need gigabytes. Four did not pass. One needs `FERRO_LAST`, and one ran against a program from before
its fix. The other two are [leads](leads.md#seen-and-not-traced).

## A first command that compiles sooner

`cargo run --release -- demo` compiles for 32 minutes of CPU. We guessed that the test profile, with no LTO and less optimization, would halve that.
A clean `cargo build` took 32 minutes too, on a machine with four times as many busy threads as cores. Nothing was changed.
