# coffer-10, coffer-11, trail-33, trail-8: the treasury acted on answers that the bank had not given it

**Found by** a tester of the bank's answers (a model).

**Symptom.** One 10000 from a proxy made `payouts` and `reject` exit with "refused for good" (coffer-10). A replayed mark was saved over a newer one (coffer-11). A replayed page hid a
deposit (trail-33). A reader with only `feeds/` kept no mark, and so skipped a payout after a restore (trail-8).

**Cause.** Each answer had its own defence, or none. Refusals were checked against a rule that the feed no longer had, marks were signed alone, and a page's only fresh part was a whole second.

**Fix.** The client puts a random challenge in each such call. The bank's signature on a page or mark covers it, and the signer signs any refusal of such a call, in one place. That includes
90001 and 20002, which a proxy could also make up. A refusal's signature covers the mark's own signature, since a proxy could otherwise spoil that and pass on a true refusal.
A feed key may ask for marks. Calls without a challenge get the answers that they always got.

**Cost.** One more signature for each mark. `feeds/` must be writable, and the bank must be upgraded before the core system's program.

**Tests.** `a_refusal_counts_only_if_the_bank_has_signed_it`, `the_answer_to_an_earlier_call_is_no_answer` and `a_feed_key_reads_the_feeds_and_does_nothing_else`.
