# latch-3: a proxy's code 10000 to a query was still final

**Found by** a tester (a model) of the fix of [proxy-1](proxy-1-a-proxys-empty-200-or-10000.md), which had covered only swaps and the treasury's calls.

**How it showed.** `wallet init` and `tallow issue` failed as refused when a proxy answered `/v1/keysets` or `/v1/info` so, once. Nothing was lost.

**Fix.** The same rule for the bank's key, keysets, keys, the time, status and restore: 10000 counts only if the request has a point that is not on the curve.

**Cost.** None.

**Test.** `neither_an_empty_object_nor_code_10000_answers_a_sound_call`.
