# tape-1: a retry with a witness that was too long got 10000

**Found by** a tester who checked a record of requests against the promises (a model). Release 0.3.0 has it too.

**How it showed.** A swap cleared with five signatures. Its retry had eight, and got 10000, which says that the spend never will happen.

**Cause.** The size was checked before the read, with the code for a fault of the whole request.

**Fix.** The signer checks it once it knows that the spend is no retry, and gives 10001. The gateway passes on just enough of such a witness to show that it is too long.

**Cost.** Such a request now reaches a signer and its stores, as one with any other wrong witness does. A lock that needs over seven signatures still cannot be opened by them.

**Tests.** `a_witness_that_is_too_long_refuses_only_its_own_bytes_and_no_retry`, which failed first, and `a_witness_that_is_too_long_goes_to_a_signer_since_its_swap_may_be_a_retry`.
