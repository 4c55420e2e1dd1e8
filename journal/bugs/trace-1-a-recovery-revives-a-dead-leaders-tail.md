# trace-1 to trace-12, trail-4, trail-5, trail-28, trail-29, kb-15: a recovery revives a dead leader's tail

**Found by** two testers (models), one of which checked a record of requests against the promises. kb-15 was chaos `two-zones-back`.

**How it showed.** A leader died with entries that nobody else had. The bank went on, and refused those requests for good. The power
then failed before that sequencer rejoined, and `recover --accept-loss 0` cleared them: an expired sale, a second report of one
payment, a melt's change twice, a revoked forgery. It also carried out commands that had never committed. In trace-10 it dropped an
answered swap that two logs held. In kb-15 the old leader stayed out for the sake of such a tail.

**Cause.** Every tail counted as history that might have committed, and was judged by a partial copy of the bank's rules. A claim did
not say what those rules need: its deadline, and whether an input is a lock.

## The fix

1. **A tail is dead if two voters held its log's last commit and went on without it,** unless a mark covers it
   (`Retention::has_replaced`). The proof is a later committed term, or `Loss::seconded`, in which a recovery records how far its
   second whole log reached. The survey cuts every answer by this, and a returning sequencer rejoins by it.
2. **The lead's tail stands. Any other living claim is judged as a late copy of its request.** The log now holds a claim's
   `Provisos`, in place of the list of deadlines that travelled beside it. The leader and `recover` share `Epoch::refuses` and
   `Claim::is_late`. A claim whose retry has cleared adds only what the spend id fixes.

## What was not done

- Cutting only by a later term: the bugs came back when the first crash was itself the power cut.
- Keeping only plain swaps and mints: that lost committed claims in 4 of 80 `rival-generation` seeds.
- Declining when a freeze, a pause or a limit would have a living claim wait. Tails are judged under the fence, where nobody can
  unfreeze, and mints are always held after a loss. So the only way on would be to give up the whole node. Such a claim is kept: a
  leader had admitted it, and a 503 is no answer that it could contradict.

## Cost

A sale, a cancellation and a rejection take 14 more bytes in the log, and a lock that names no keyset 6. An answered claim is lost if
every mark of it is gone and a voter's backup is from the second before it: those disks equal a crash's. So is one that only a silent
tail holds and whose deadline has passed. Both are within an unknown loss. A living tail that 0.5.0 wrote has no provisos.

A returning leader still stays out if a follower lacked its last commit, since that disk equals a backup.

## Tests

`recover::tests::tails`, and `rivals::a_claim_that_a_leader_never_sent_keeps_it_out_only_if_a_voter_may_have_gone_back`.

The simulator passed over every answer about a pooled spend. It now fails if a recovery clears a spend that a client saw refused, or
keeps an entry that a later term replaced. Its excuse for seed 423 is gone: a committed claim in a tail may lack a record only if a retry
of it is on record whole, with its own filing of the payout. It no longer demands a tail's claim that is late, revoked, or a replaced
key's cancellation.

Chaos `two-zones-back`, `zone-and-reboot` and `leader-back-last` let the third sequencer stay out whenever it had entries of its own. Now
it must rejoin unless a follower lacked its last commit. The checker also demands a melt for each doubtful payout.
