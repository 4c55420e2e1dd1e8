# Gleaning: a recovery pools what is left

[Pooling](pooling.md) has since replaced this.

A recovery from the stores names one source for each slot, replaces every log, and has the other stores refill. So whatever the source lacked
was lost, even if another node held it. Three reports were this one fault: peers that lack different runs, a backup that has the source's missing run,
and a trimmed log that has the newest entries. Each attempt to choose the source more cleverly had left another case.

Records are written once, so the union of any copies of one history is safe. `recover` now lists *lots*: a donor, some slots, and the entry at
which the donor stands. The source fetches each from a store, which skips what it cannot read, or follows a log from wherever that begins.
No generation begins while a lot is missing.

| Choice | Why | What was considered |
|---|---|---|
| The command names the lots | Only it knows which history goes on, and which stores are on it. | Stores that mend each other unasked. They cannot tell a peer's fork from their own future. |
| It happens under the fence, before the first entry | The first entry replaces the logs, and the donors stand still. | After the start. The logs are gone by then. |
| What is gleaned is saved as withdrawn | It outlasts a crash, and changes no answer if the command is interrupted and the next chooses another history. | Inserting it. A store would then hold records from beyond its position. Keeping it in memory. A kill just after the logs were replaced would lose it. |
| The source is not listed as an orphan for it | An orphan is declared complete whatever it lacks, so damage found meanwhile would pass the stated bound. | |
| One lot at a time, less what the source has | The disk needs room only for what was missing. A lot that stands still for 2 s lets the next begin. | |
| A removed store's backup is read by the command | Its certificate stays revoked. See [heir-2](bugs/heir-2-a-remembered-removal-shuts-out-the-backup.md). | Lifting the revocation for one recovery. |
| No time limit gives a lot up | The operator can mend the link or stop the donor. A timer would lose records unasked. | Ten seconds, as for a replay. |

Nothing can count what the union lacks, so the stated loss is what it was. A store on another fork, or one that an earlier loss left behind, gives nothing.
A source with another history's records takes nothing, though one that has [only idled](bugs/salvage-2-a-fork-in-a-trimmed-log.md) on a fork does. Any did at first, and then had [two records under one key](bugs/glean-3-two-records-under-one-key.md).

A log's segment does not keep the hash of the entry before it. So this one stream is admitted by the mark at which it must end, and is not checked against its start.

The simulator's judge used to excuse any copy that an incomplete source had passed. That excuse is left only for sources that may not glean, and it checks their word for that against what they were fed. It now demands every record of every complete store
and of every log in reach, and counts what was gleaned from those as standing, so that a later "absent" for one fails the run. It still demands nothing of a damaged donor.
Nor of a sequencer that some history has revoked, since stores may refuse its certificate. The judge first did, and a seed failed in which only such a log had some records. Those are lost, under the stated bound.

About 2,900 seeds with a forced disaster were run on the commits from `d0c48d0f` on, and 300 of those on the last, far short of the 25,000 that were wanted. One failed, through the simulated
operator's not confirming the time, and passes since that was mended.
