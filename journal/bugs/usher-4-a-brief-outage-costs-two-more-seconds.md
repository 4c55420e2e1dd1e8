# usher-4: a brief outage cost a payment two more seconds

**Found by** a tester of the gateway's queue, a model, by reading. It was shown in the gateway's tests, and not on real processes.

**How it showed.** Commits stalled for just over 1 s. A payment that its signer had handed back then waited 2 s more, at a bank that was well again.

**Cause.** In an outage, a spend that is handed back rests for 2 s or more, and the outage's end cuts that short. The gateway looked for outages only at its ticks, which are 100 ms apart.
So it missed the end of one that began and ended between two ticks.

**Fix.** Making a spend rest for an outage also records that there is one.

**Test.** `a_payment_is_sent_again_as_soon_as_even_the_briefest_outage_ends`, in the gateway's `outages.rs`.
