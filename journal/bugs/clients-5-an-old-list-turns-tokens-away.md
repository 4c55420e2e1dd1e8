# clients-5: an old list of keysets turns good tokens away

**Found by** a tester of the clients (a model).

**How it showed.** With a zone cut off at a rotation, a good token was "from another bank", and `send` asked the same gateway for its list until
patience ran out.

**Cause.** A gateway that is cut off gave its old list, with nothing to say so.

**Fix.** The list now says so ([clients-8](clients-8-a-restore-on-an-old-list.md)), and a keyset that such a list lacks is no error. The wallet asks
again, at the next gateway, and ends with 4. It also leaves a gateway whose list it cannot use. The first fix went by whether the time was current,
but behind a balancer that can come from another gateway.

**Cost.** None.

**Test.** `the_old_list_of_a_gateway_that_is_cut_off_turns_no_token_away`.
