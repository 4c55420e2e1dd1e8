# books-1: a gateway can collect the signed answer to a cancellation in advance

**Found by** a tester of the treasury's fixes (a model), by reading.

**How it showed.** In a test of the signer, the answer to a cancellation with a made-up signature was also good for the treasury's own, later one. After a loss a gateway could drop a `cancel --again`, and confirm it with that.

**Cause.** A retry is answered without credentials, and the answer was tied only to the request and the expiry, which a gateway can guess.

**Fix.** The answer also covers the cancellation's signature. No release signed this answer, so nothing breaks.

**Cost.** None.

**Test.** `the_answer_to_a_cancellation_cannot_be_collected_before_the_treasury_sends_it`.
