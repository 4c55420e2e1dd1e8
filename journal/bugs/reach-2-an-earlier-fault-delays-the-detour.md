# reach-2: soon after another fault, signers were slow to go round a cut

- **Found by** `bench/lead.py`, on a quiet machine. The simulator's trials have one fault each.
- **How it showed.** With zones 2 ms apart, cutting the leader off from the signers held payments for 262 to 496 ms in four tries, against a bound of 162. Each came two seconds after a zone had been cut off and had returned.
- **Cause.** A signer tries another way once a poll has taken longer than any recent one. The polls that the first cut had held back were answered seconds late, and counted as round trips.
- **Fix.** The longest recent round trip counts only up to the latest one plus 30 ms, or plus half if that is more.
- **Cost.** A leader whose answers vary widely is polled through its followers more often.
- **Test.** `answers_that_a_cut_held_back_do_not_delay_the_next_detour`.
