# clients-5: an old list of keysets turns good tokens away

**Found by** a tester of the clients (a model).

**How it showed.** With a zone cut off at a rotation, a good token was "from another bank", and `send` asked the same gateway for its list until
patience ran out.

**Cause.** A gateway that is cut off gives its old list, with status 200.

**Fix.** A keyset that is not listed is an error only if the time that came with the list was current. Otherwise the wallet asks again, at the next
gateway, and ends with 4. It also leaves a gateway whose list it cannot use. Behind a balancer the list and the time can still come from different
gateways.

**Cost.** While the bank is in doubt of the time, another bank's token gets 4.

**Test.** `the_old_list_of_a_gateway_that_is_cut_off_turns_no_token_away`.
