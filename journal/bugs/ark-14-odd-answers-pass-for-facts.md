# ark-14, ark-15, ark-18, field-5, spec-17, spec-19: the bucket's odd answers pass for facts

**Found by** testers (models).

**How it showed.** Folder markers and empty listings made nodes call without pause, or a restore refuse. A 409 passed the probe, a proxy's 404 raised an alarm, and one unreadable piece blocked a restore.

**Cause.** `object_store` takes any 404 for absent, any 409 for taken, and any XML for a listing, as its source shows.

**Fix.** One layer under the library passes on only the server's own answers. Listings leave markers out, the probe lists, and neither a write nor a pruning is repeated without a pause. A restore goes round an object that the server cannot read, unless it is the last. At first that object counted as damaged, which caused [field-9](field-9-a-passing-error-passed-for-damage.md).

**Cost.** A server must say `NoSuchKey` for an absent object, as Amazon documents and SeaweedFS does.

**Test.** `a_folders_marker_is_not_in_the_folder`, `a_conflict_does_not_mean_that_a_name_is_taken`, `only_the_servers_own_404_means_that_an_object_is_absent`, `a_leader_pauses_before_it_calls_a_bucket_again_that_lists_nothing`, `the_log_makes_up_for_a_piece_that_cannot_be_read_but_an_unreadable_last_object_is_never_skipped`.
