# lever-14, lever-7: the newest key vouched for a revoked one

**Found by** a tester of the operator's tools (a model).

**How it showed.** After signers restarted on old bundles, or a lost seed was imported, the chain of successors went through the newest key and on to
a revoked one. A thief's statement then verified against the newest key.

**Cause.** A seed's place in `keys.json` passed for its age. Sealed seeds were read in the order of their fingerprints, and an import came last.

**Fix.** A signer orders the seeds that the log names by the log, and so does the vault before it writes bundles. For the rest, a sealed seed now
records its place.

**Cost.** None. Signatures that a bank has already published cannot be taken back, so one that met this should rotate and revoke again.

**Test.** `the_newest_key_vouches_for_no_revoked_one_whatever_the_order_of_the_seeds` and
`seeds_keep_their_order_through_a_data_folder_and_regain_it_from_the_log`
