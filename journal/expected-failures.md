# Tests that are expected to fail

## The problem

Release 0.3.0 passed its checks with over 130 bugs in it. Each that stays open needs a test which asserts the right behaviour, does not fail CI, and
does fail it once the bug is gone. A test that merely fails somehow would go on passing long after its set-up had broken.

## The options

| Mark | Why not |
|---|---|
| A function around the body, which catches any panic | A broken set-up counts as the bug. |
| The same, with a special assertion or an attribute macro | It works, but every crate needs a dependency, and a fix must rewrite the test. |
| **`#[ignore = "known bug: ID"]` and `#[should_panic(expected = "…")]`** | Chosen. The message picks out one assertion, and a fix deletes two lines. |

Cargo cannot select tests by the reason for ignoring them, and runs test programs one after another. So `.ci/known_bugs.py` finds the marks, runs
the programs side by side, and compares the ids with the README. A bug that needs a stock wallet is in `interop/`, under pytest's strict `xfail` for one exception of its own.

## Making them sure

An expected failure that does not happen fails CI, so each must show its bug every time.

- **Scripted rigs came first.** Cases that wait a minute for a demotion, or ten for an anchor, take under a second there. Most check their control
  in the same test, before the marked assertion.
- **On real processes, waiting only helps the bug to show.** Those tests watch for up to 45 s, and most end at the first wrong answer.
- **A race became a fixed order.** A kill between saving and exiting is made by a preloaded library.
- **No test names a seed.** About 6% of the starved trials miss a bound, and by little, so a sure search would take 150 trials of 15 s. Small cases
  show their known causes in a second.
- **Under load, steps are counted and not timed.** A thread's real lines get the benchmark's backlog, and the test prices what goes first at the measured cost. That shows the wait, though not the lost rate.

The README says which bugs have no test, and why.
