# sim-80002190: the judge took an opened term for proof that a tail was dead

- **Found by** `80002190 --disaster rival-generation`, at 0761a6c4. It ended in `Contradicted`: a recovery kept a claim that a later term had replaced.
- **What happened.** Two sequencers went back to backups, and the third was silent. One backup ended in uncommitted claims of term 1. The other ended in the uncommitted first entry of term 4. No disk in reach knew of a commit after term 1. The recovery stated an unknown loss, and adopted the claims.
- **The judge was wrong.** Take a second run in which the leader of term 4 dies before its entry reaches anyone, and the holder of the claims is elected after the backups and commits them. The disks in reach are the same, and in that run the claims were answered, so they must be kept.
  The judge already excused a kept claim if the loss took every later term, but it counted an uncommitted entry as what was left of one.
- **Fix.** It also excuses the claim if the recovery states a loss, and nothing that it read knows of a commit in a later term. With only the judge changed, the seed's trace is the same up to that order, and it passes.
