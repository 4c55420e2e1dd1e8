# port-3, port-6: one step of a client without credit held a gateway thread for up to 0.4 s

**Found by** a tester of the public port (a model).

**How it showed.** Payments took 0.5 to 8 s beside bodies with a string of 4 MiB in place of an array (port-3). They took 0.3 s beside
one HTTP/2 connection that repeated SETTINGS with 4,096 streams open (port-6).

**Cause.** A step is bounded by the bytes that it reads, and these bytes were dear. serde quotes the whole of a misplaced string, and
looks each character up in Unicode's tables. `h2` visits every stream for each SETTINGS, and one step reads a thousand.

**Fix.** All JSON is read through `Unquoted`, in which the error for a long string is never worded. A connection ends at its ninth
SETTINGS or GOAWAY in one step, before the library sees it. Beside the same floods, the longest payments took 32 and 53 ms.

**Not taken.** The tester's rule was to rest each client for the measured time of its steps. That would make a step of 0.4 s rarer,
but each would still hold payments past the target of 200 ms. And on a busy machine it would charge honest clients for the time in
which the thread was not running. It was not built, so nothing general bounds a dear step that has yet to be found.

**Cost.** The refusal of a misplaced string of over 200 bytes gives its place, and not what was expected. `Unquoted` does not reach
into an enum or a flattened field.

**Tests.** `a_long_string_that_is_out_of_place_is_not_quoted` and `a_burst_of_settings_is_not_worked_through`.
