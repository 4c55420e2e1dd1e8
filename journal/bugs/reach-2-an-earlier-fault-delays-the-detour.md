# reach-2: soon after another fault, signers were slow to go round a cut

- **Found by** `bench/lead.py`, on a quiet machine. The simulator's trials have one fault each.
- **How it showed.** With zones 2 ms apart, cutting the leader off from the signers held payments for 262 to 496 ms in four tries, against a bound of 162. Each came two seconds after a zone had been cut off and had returned.
- **Cause.** A signer tries another way once a poll has taken longer than any recent one. The polls that the first cut had held back were answered seconds late, and counted as round trips.
- **Fix.** After an election, or an answer that took a second, the signer forgets those round trips as soon as a later poll is answered.
- **A wrong fix first.** We capped the longest round trip by the latest. A starved leader's answers vary so widely that signers then took 14 needless detours in one simulated overload, which cleared 78% of its best.
- **Result.** 86 to 95 ms in three tries.
- **Cost.** None is known.
- **Tests.** `answers_that_a_cut_held_back_do_not_delay_the_next_detour`, `one_quick_answer_of_a_busy_leader_brings_no_detour`.
