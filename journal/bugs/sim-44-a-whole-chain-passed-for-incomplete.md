# sim-44: a chain that began again at the bank's first day passed for incomplete

- **Found by** the simulator: `44 --at-risk`, once an unrelated change had moved the seeds.
- **How it showed.** After damage to the last object, a leader with the whole log began a chain at position 0, and answered the core system. But a restore would have called that archive incomplete, and needed `--skip-damaged-objects`. No record was missing.
- **Cause.** A chain stopped counting as one from the first day as soon as the archive had two bases of every slot, since pruning may then have freed its first name. Bases of the *earlier* chain counted too, though they let no pruning reach the new one.
- **Fix.** It stops counting only once pruning may reach its first object.
- **Test.** `a_chain_from_the_first_day_is_complete_beside_the_bases_of_an_earlier_one`. The seed has moved since, and was not replayed with the fix.

In the same run, `9 --newest-first` failed since an audit that began before the region was lost was refused by the restored bank, as the manual says it is. The simulated operator now runs that audit again.
