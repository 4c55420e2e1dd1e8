# hasp-3: a query of over 4 MiB was sent again until patience ended

**Found by** a reader of the fix of latch-3 (a model), as a lead, and then shown by a test.

**How it showed.** A program that gave the library about 61,000 serials for one status, or 24,000 outputs for one restore, got "not known" for the bank's 10000. The commands send at most 1,000.

**Cause.** That fix took a query for sound if its points were on the curve. Only swaps were also measured.

**What we guessed wrongly.** The lead was of any query of over 1,000 items. Those get 11014 or 11015, which were final all along.

**Fix.** All three are measured by one function.

**Cost.** None.

**Test.** `a_query_that_is_too_long_for_the_bank_is_refused_for_good`, which failed first.
