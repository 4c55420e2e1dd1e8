# treasury-13: the manual's steps after a loss bring a cancelled deposit back to life

**Found by** a tester of the treasury (a model).

**How it showed.** The core system sent its reports again, and then its cancellations. A wallet minted in between, so 2,048 existed for a payment of 1,024.

**Cause.** A cancellation cannot be recorded before its deposit, or with it.

**It is open.** No fix has been tried. A cancellation that carries its report could write both in one claim.

**Test.** `a_cancelled_deposit_stays_so_while_the_reports_are_sent_again`, which is expected to fail.
