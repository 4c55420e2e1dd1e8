# Tests and promises that were weakened up to 0.5.0

A reader (a model) listed 38 places between `d7ca816a` and `6da1c039` where a test or a promise became weaker. Another, who had written none of those
changes, went through them. "By reading" means that nothing was run for that row. [The earlier readings](changed-tests-for-0.5.md) have the changes themselves.

## Restored, or a known issue again

| Id | Had become | Is |
|---|---|---|
| kw-1 | Seed 423's judge excused too much. | [Narrowed](changed-tests-for-0.6.md) |
| kw-2 | A stolen `admin/` could forge a recovery. | Fixed as kb-1. What a signer's thief keeps is kb-3 and kb-4. |
| kw-3 to kw-5 | Failovers had wider bounds, and load-6 no test. | The old bounds stand, and load-6, load-9 and kw-4 break them. load-6 has its marked test. |
| kw-6 | No stall failed CI. | One of over 2 s does. |
| kw-10 | Two marked tests passed only with an archive. | kb-9 and kb-17 have marked tests without one. |
| kw-12 | A quote's maker may take its refund. | Part of [kc-13](bugs/kc-13-what-the-bank-cannot-tell.md). No test has that very case. |
| kw-13 | 90003 was final only until time is set back. | That is kb-16, with a marked test. The name that cleared again is fixed as relic-4. |
| kw-14 | log-7, vouch-5 and fork-known-8 were limits. | kb-35 and kb-38 have marked tests, though none has vouch-5's containers. The third needs kb-8's false word, and the answer that is believed is true. |
| kw-15 | Nine faults of clients lost their marked tests. | text-1 is fixed as pocket-1, and twin-1 as trail-2. The rest are kc-5, kc-6, kc-10, kc-11, kc-15 and kc-20. Each of those has a marked test, though none has the very case of snapshot-1, shop-10, shop-11, sale-2 or stub-3. |
| kw-21 | A needless 408 or 429 passed. | It fails, except in the trial under faults. |
| kw-22 | No test reached "untraced". | Tests reach it for a sale, a token, a take-back and a payment. A withdrawal ends so only as a take-back. |
| kw-23 | No power cut fell in a large file's commit. | `a_power_cut_at_any_write_of_a_large_files_commit_keeps_all_of_it_or_none`. Whether 600 writes are as many payments as in 0.4.0 is still not measured. |
| kw-26 | rescue-2 and purse-2 left the known issues. | They are kb-38 and kb-45. Their marked tests show other cases. |
| kw-27 | load-2 lost its pause of 4 s. | It has it again, as `docs/storms.md` does. The other figures are of newer runs. |
| kw-36 to kw-38 | Six allowances and bounds | They were undone before 0.5.0. Seed 22's miss is part of kb-41. |

## Left, since the old check was wrong or its subject is gone

All are by reading.

| Id | Why |
|---|---|
| kw-7, kw-8 | A tail with a rival must be dropped, and a revoked machine must add no records unasked. The losses that remain are kb-7 and kb-9. |
| kw-16 | A token may be made in any keyset that issues. Seed 53 is kc-21, which [turned out to be terms-1](bugs/untraced-reports.md#kc-21-is-terms-1-which-is-fixed). |
| kw-17, kw-18, kw-19 | Each excuse is tied to the state that its seed showed. |
| kw-24, kw-28, kw-29, kw-35 | The promise or the mechanism changed, and the new one is checked. |
| kw-33 | At 50 Mbit/s the link was not the limit, so the trial judged nothing. `lossy.py` leaves out the seconds in which waits grow, and its miss stays listed as sync-2. |
| kw-34 | Searches of earlier releases say little of this one, and it is true that chaos has no rejected payouts. |

## Still looser

| Id | What passes | What would mend it |
|---|---|---|
| kw-9 | Any answer about a spend that a recovery pooled | A judge of which history each answer came from |
| kw-11 | A recovery that does not hear a node with syncs of over 16 ms | A bound that follows the seed's own syncs |
| kw-20 | `HadExpired`, for the rest of a run once time has gone back. `PaidOut`, once log time has spanned 30 days. | Ending each excuse with its cause |
| kw-25 | Whatever the testers' own checkers were changed to pass | They are not in the project, so nobody else has read them. |
| kw-30, kw-31 | Two trials run on one seed, and one with more patient clients. Trials share coins, and no zones move apart under load. | More of CI's time |
| kw-32 | No seed reaches `ReadPastLoss`, and the mutants' counts are of older seeds. `StoreWindow` has been run, and the first seed catches it. | A full run of the mutants |

## Fixed bugs whose tests could not be found

The files of 65 fixed bugs named tests that no longer existed. Most went when the wallet was rewritten. Each file now names the test that guards it, or says that none does.

- **Seventeen tests were written again.** They were not seen to fail, since the code that had the bugs is gone.
- **One bug had come back,** besides trail-1: [wallet-19](bugs/wallet-19-a-restored-shop-pays-a-lost-invoice.md).
- **No test guards** latch-4, and the very cases of purse-2, purse-6 and wallet-17. Each needs a folder that an old release wrote.
