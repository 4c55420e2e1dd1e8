# desk-7: a restored bank of 0.1.0 revoked 100,000 ids

- **Found by** a tester of the operator's tools (a model), on real processes. Release 0.3.0 revokes them too.
- **How it showed.** After a restore from before its first vault command, the next one made the view 400 KB. Every answer to a command carried that, and `recover` timed out on a busy machine.
- **Cause.** An upgraded bank's first enrolment skips to id 100,000, and the vault copies that. The restored log had no such entry, and revoked every id up to the vault's.
- **Fix.** The command then enrols twice: up to 1,000 above the members' highest id, and from 100,000 to the vault's. The log's own rule is unchanged, since old entries must replay as they did.
- **Cost.** Such a bank has about 1,000 revoked ids, or 4 KB. A bank that already has the 100,000 keeps them.
- **Test.** `an_upgraded_bank_that_has_gone_back_revokes_the_ids_that_it_used_and_not_those_that_it_skipped`.
