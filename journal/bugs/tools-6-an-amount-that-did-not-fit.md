# tools-6: `recover` asked for an amount that `--accept-loss` could not take

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** With a turnover above 2^64 and a range lost, the command that it printed was refused, and the bank stayed stopped.
- **Cause.** The bound had 128 bits, and the option 64.
- **Fix.** The option takes anything below 2^112, which leaves the books room to add losses up.
- **Cost.** None.
- **Test.** `an_amount_can_be_as_large_as_any_bound_that_is_stated`.
