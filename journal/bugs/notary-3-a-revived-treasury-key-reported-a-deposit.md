# notary-3: during the pause after a loss, a revived treasury key reported a deposit

- **Found by** a tester, in the fix of ebb-9.
- **How it showed.** A loss undid `rotate treasury`. While payments were paused, the stolen key reported a deposit of 1,000,000. The operator followed the whole checklist, and the deposit was then minted, with no alarm.
- **Cause.** The pause held only claims that write to a keyset. A report writes only to the books.
- **Fix.** The pause also holds every claim that a key of the treasury allowed. The checklist already has the core system repeat its calls after `resume payments`.
- **Tests.** `a_pause_of_payments_holds_all_that_the_treasury_records`, and the simulator's check of each claim against the pauses.
