# trail-35: Audits that run at once spoil each other, so a sound bank's audit ends as unknown

**Found by** a tester of old leads (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** plain use

**Promise:** docs/security.md: `auditor/` cannot "Change or stop anything".

## Steps

A lead of notes-coffer.md.

Run `tallow audit` 48 times on an idle bank, 24 at a time.

## Expected

Each passes.

## Got

Some exit with 1: `no sequencer produced its books`. That was 13 of the 48 in both runs that were counted. It showed in 3 of 3 runs.

## Cause

`crates/roles/sequencer/src/state.rs:11` keeps the books of four audits. A command that misses its own adds another entry, which pushes out somebody else's.

## Control

One at a time, all 48 pass.

## A fix to try

Let a command use any audit entry that was committed after it began.

## Test

`known-bugs/trail-35.py`.
