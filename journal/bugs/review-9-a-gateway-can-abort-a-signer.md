# review-9: one message from a gateway could abort a signer

**Found by** a design review (by a model), by reading. A test then showed it.

**Cause.** A signer added to a request's date, and summed the work that a gateway stated, without checks. Release builds abort on an overflow.

**Fix.** The date saturates, and the sum has 64 bits.

**Tests.** `a_request_that_is_dated_at_the_end_of_time_overflows_nothing` and `a_gateway_that_states_absurd_work_overflows_nothing`.
