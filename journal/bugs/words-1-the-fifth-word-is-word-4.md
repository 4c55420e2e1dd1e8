# words-1: seed words were miscounted, and lists were not read

**Found by** a tester who tried other projects' bugs on Tallow (a model). Every release up to 0.4.0 has it.

**How it showed.** A misspelled fifth word was "word 4". A numbered list, or commas, gave "word 0".

**Cause.** The text went straight to the library, which splits at spaces and counts from zero.

**Fix.** `cli/phrase.rs` takes runs of letters, orders them by their numbers if each has one, accepts the first four letters of a word, and counts from one.

**Cost.** None.

**Tests.** `lists_commas_columns_and_abbreviations_are_read`, `a_mistake_is_counted_from_one`.
