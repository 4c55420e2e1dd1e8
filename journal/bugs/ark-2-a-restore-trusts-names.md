# ark-2, ark-6, ark-8, ark-12, ark-19: a restore trusts names, and the last object

**Found by** a tester of the archive (a model).

**How it showed.** Restores ended well and dropped spends: behind a base whose number had come to mean a later entry (ark-2), across objects that were put back (ark-8), and behind a new chain at position 0 (ark-6). One read on into a history that was given up (ark-12), and one refused an archive that had been mended (ark-19).

**Cause.** Any object that decrypted under a name was taken to be the one meant, and the last object spoke for the whole archive.

**Fix.** A restore begins at the sound object that reaches furthest. It checks each header against the next object's, and each base against its object's. It ends at the bank's first day or at sound bases, and refuses anything less. See [the design](../archive-trust.md).

**Cost.** An incomplete archive needs `--skip-damaged-objects`. So do ark-6 and ark-8, since nobody can tell what the lost object held.

**Test.** `a_base_does_not_count_once_the_number_of_its_object_means_a_later_entry`, `objects_that_do_not_follow_each_other_are_damage`, `a_new_chain_that_has_not_caught_up_hides_nothing_of_the_one_before`, `a_chain_from_the_first_day_is_all_that_a_restore_reads`, `a_last_object_that_is_mended_after_the_closing_is_read`.
