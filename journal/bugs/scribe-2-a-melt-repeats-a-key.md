# scribe-2: a good melt never cleared, and raised the alarm for stolen keys

**Found by** a tester (a model).

**How it showed.** A melt with change, of two coins with one secret under two keysets, got a 503 for ever. The alarm `books` said that a claim had repeated a key. Any customer could do that, at no cost.

**Cause.** A melt writes a copy of its change record beside each input. Those two inputs have one key, and the copies are all in one epoch.

**Fix.** Inputs with one key share a copy.

**Test.** `a_melt_of_one_secret_under_two_keysets_repeats_no_key`.
