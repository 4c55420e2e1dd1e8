# treasury-6: `tallow treasury deposit` exits with 0 and records nothing if an argument begins with `-h`

**Found by** a tester of the treasury (a model).

**How it showed.** The payment id `-hQx7…` printed the help, with status 0. One random base64url id in 4,096 begins so. A customer could type `-h` as a reference.

**Cause.** Other people's text was parsed as options, and help is a success.

**Fix.** `deposit` and `cancel` have no help flag, and their arguments may begin with a hyphen. Telling core systems to put `--` first would have left every
existing one broken. `--dir` is still an option there, since scripts put it last. An id that begins with it, or is `--`, gets status 2 and never 0.

**Cost.** `tallow treasury deposit --help` is a usage error. `tallow treasury help deposit` prints the help.

**Test.** `text_from_a_customer_or_a_core_system_is_never_an_option`, which failed before.
