# chaos-1: `lost-reply` fails when its payment is sent late

**Found by** CI, on a machine that ran about 1.5 times slower than usual. Four earlier runs had passed.

**How it showed.** "10 requests failed during 'kill the signers between commit and reply'". No answer was wrong.

**Cause.** The test was wrong. It cut the signers off from one gateway, sent one payment there, and kept the cut until a second gateway called that coin
spent. The record that the run left shows that the payment was sent 0.83 s after the cut. By then the gateway took all signers for silent, and sent them
nothing, so the payment could not commit. The scenario waited until the gateway let it go, 3 s later. Its own cut had then lasted 4 s, and the 503s that it
counted are what the manual promises for a gateway that hears nobody. What held the harness up for 0.83 s is not known. In the same run it took 0.6 s to start a process.

A first guess was that the gateway had been slow to reach the restarted signers. The times rule that out: every 503 came before the kill.

**Fix.** The cut ends after 1 s at the latest, with the same kill. Such an attempt is judged like any other: no request may fail, and the payment must bring its
signatures. It does not count as the case that the scenario is for, so that is tried again, up to five times. Each gateway must still see a kill between a commit and its reply.

**Cost.** None for the bank.

**Test.** The scenario itself. With a sleep of 0.8 s after some of the cuts, the old wait failed in the same way, and the new one passed after five attempts
for three gateways, at a load average of 150 on 32 cores.
