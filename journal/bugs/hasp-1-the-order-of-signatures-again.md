# hasp-1, hasp-2: the rule on the order of signatures still gave wrong answers

**Found by** a reader of the fixes of latch-1 and latch-2 (a model), as leads, and then shown by tests. Each needs a request with over 4,096 pairs of a key and a signature.

**How they showed.**

- **hasp-1** A lock's refund keys are also among its payees, in another order. The wallet merged its signature with a carried one in the payees' order, and called a good token unusable.
- **hasp-2** After its locktime, a lock without refund keys gave 10001 to a witness with useless signatures, though any witness opens it. And a payee whose unsorted signatures also met the refund's terms
  got 503 until the locktime, however far off.

Nothing was spent or lost, and no refusal later became untrue.

**Cause.** One pass in key order cannot show that a path is unmet, and one list cannot be in the order of two paths.

**Fix and cost.** Those of [api-9](api-9-locks-refuse-good-witnesses.md): the rule is gone.

**Tests.** `the_wallet_adds_its_signature_to_a_refund_whose_keys_are_payees_in_another_order` and `a_lock_gets_the_same_verdict_in_a_large_request_as_alone`. Both failed first.
