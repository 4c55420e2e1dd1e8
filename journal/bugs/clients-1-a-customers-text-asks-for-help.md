# clients-1: a customer's text that begins with `-h` gives 0

**Found by** a tester of the clients (a model).

**How it showed.** `receive "$TEXT" && ship` printed the help, and shipped.

**Cause.** The text was parsed as options, and help exits with 0.

**Fix.** `receive`, `pay`, `settle` and `verify` have no flag for help, and take text that begins with a dash. So does `--memo`.

**Cost.** Their help is at `tallow wallet help receive`.

**Test.** `a_strangers_text_is_never_a_call_for_help`.
