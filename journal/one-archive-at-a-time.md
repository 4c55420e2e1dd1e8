# One archive at a time

## The problem

A leader wrote to the place in its bundle, unless that place said that it was left. Bundles reach machines one by one, or never. So two places could each pass for the bank's,
and a tester (a model) lost confirmed spends in that way three times: cellar-1, 2 and 4.

The plain cure is to count only on the place that the log names. But under `at_risk` nothing commits without an archive, so the log could never name the successor of a dead one,
nor the copy that a bank was restored from.

## Options

| Option | Outcome |
|---|---|
| Recognise a place that was left by its own last books, which name it | Built, and dropped. It missed a place whose chain had not caught up, and both places still counted until `apply` ended. |
| Restore from both places | Not built. The operator may have only one of them. |
| List the places that were left in the ledger | Not built. A copy that is put at a former `url` could not be used. |
| Let a leader that the hold keeps from committing append the name | Chosen. |

## The rule

An entry need not be committed to bind later leaders. It is enough that it is replicated. So a leader appends `SetArchive`, waits until that is replicated, and only then writes.
The ledger keeps the position of that entry, which no earlier place ever receives. A leader names a place only if it has probed it, and one of these holds:

| The place | Its proof |
|---|---|
| The end of a move | The log says so, and `apply` has put an object there. |
| A copy of the archive | It holds the entry that last named an archive, and the last recovery has closed it. The first alone [was too little](bugs/attic-1-stale-bundle-after-upgrade.md). |
| A new beginning | An operator's offer, which states how far the log had got. It lapses once the log names any archive after that. |

Restores refuse a new place until it has caught up with the log. Before, its first object alone passed for a complete archive of an empty bank.

Entries of 0.5.0 leave that position unset, so that their replay still matches the summaries of that release.

Six runs on real processes made six random moves each, with `apply` killed, bundles half copied and sequencers restarted. In each, `verify-archive` then took only the last place,
and a restore from it lost no spend.

## Costs

- A leader with an old bundle archives nothing, where it used to write to the old place. Under `at_risk` each such leader holds payments for 3 s.
- `apply` must reach the new place itself.
- Between the note in the old place and the new one's catching up, a restore needs `--skip-damaged-objects`, and a reboot of two sequencers needs the operator's word.

## What remains

- An offer that no leader took up stands while the log names no other archive, and for ever if most sequencers were down when it was made. A machine that kept that bundle can still move the bank
  there. Every other node then raises an alarm, but the earlier archive is not told, as in kb-11.
- By the code, without `at_risk` the old place also goes untold if a sequencer with an even older bundle takes the lead in the quarter second after `MoveArchive`.
- The first archive of a new bank is still begun by its leader, since `init` may run far from the bucket.
