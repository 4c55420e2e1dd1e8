# sim-80001750: the judge wanted an adopted record early, in an archived keyset

- **Found by** `80001750 --disaster zone-and-reboot --at-risk`, at 2a46249e. It ended in `FalseReport`.
- **What happened.** A recovery adopted a claim, and also archived the keyset of its coin. A store that had applied only the recovery's first entry answered `Archived` for that coin. The adopted claim comes in a later entry, and no source had the record.
- **The judge was wrong.** It counts adopted records as kept from the first entry on. It made up for that in the answer `Absent`, but not in `Archived`, which is what a store says in its place once a keyset is archived.
- **Fix.** Both answers have the one rule. With only the judge changed, the seed's trace is the same up to that answer, and it passes.
