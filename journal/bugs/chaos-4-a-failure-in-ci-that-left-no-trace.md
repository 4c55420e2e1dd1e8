# chaos-4: a failure in CI that left no trace

**Found by** CI, at `2aecc56e`. **Its cause is not known.** The same command had passed on that commit on another machine.

**How it showed.** `tallow chaos run` ended with `Verdict: FAIL`. Only the end of the output was kept, so the scenario and the seed are lost.

**What was tried.** On `2aecc56e` and three later commits, five whole runs and seven runs of 18 or 23 scenarios all passed: over 400 plays. Two whole runs were on the disk, and the rest in memory.
Two more runs failed in 19 plays, while other work starved them, so that payments took 0.1 to 1 s with no fault. They showed stalls, timeouts and unfinished sweeps, and no wrong answer.

**Suspects.**

| Suspect | Evidence | What was done |
|---|---|---|
| A pause of the disk. All zones of eight banks share one, and that commit was the first to fail for a stall of 2 s. | Beside one run, an unrelated `fdatasync` took 0.56 and 0.80 s. At those times four banks stalled for up to 0.92 s, one of them with no fault. | CI times stalls with the banks in memory, and `leader` alone on the disk. Five more play there without that bound. |
| `copied-disk` let go of two ports that the system had chosen, and then opened proxies on ports that the system chose. | By reading. | The copy takes ports of its bank's block. |
| The keyset that a loss opened, which had failed `rival-generation` once before. | None for this run. | [Deleted](../no-new-keyset-at-a-loss.md), for other reasons. |
| An interrupted recovery, as in weft-1, which `recover-killed` might meet. | None for this run. | Fixed. |

**Cost.** Most scenarios no longer meet a real disk's delays in CI, so a second reader (a model) found the check less strict. `leader` was put back on the disk for that reason. A pause of the whole machine still fails a run.

**No sure test.** CI now repeats each failed scenario's name, seed and reasons at the end of its output.
