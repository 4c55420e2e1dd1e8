# request-1: a reusable request is called paid again, and no money moves

**Found by** a tester (a model), on real processes, before it was released.

**Cause.** One request always gives one token, so that a retry pays nothing more. For a tip jar's request, the second run meant a second payment.

**Weighed.** A new payment for each run would pay twice after a crash.

**Fix.** Such a request is paid once for each `--order`. Without one, a run after a delivery gives 5 and says so.

**Also.** The wallet posted the `token` form of NUT-18's newest text. It now posts `proofs`, which is what cashu-ts, cdk and Nutshell use.

**Test.** `a_request_that_can_be_paid_many_times_is_paid_once_for_each_order`.
