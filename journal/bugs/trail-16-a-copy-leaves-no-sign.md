# trail-14, trail-15, trail-16: a balance missed what a lost copy had done

**Found by.** Testers of the clients (models).

**How it showed.** A snapshot reported spent coins with status 0. A restored wallet or server missed a swap that cleared
after its scan.

**Cause.** Only a changed stamp or a surprising answer began a scan, and an idle wallet gets no answers.

**Fix.** `balance` asks whether the next counter is signed and the smallest coin spent, and scans if so. A server asks about
all its coins, 10 s after it starts and each time that its age doubles. The first try asked only about the counter, and
missed trail-14, whose refund made no change.

It costs two requests, which the bank can tie to two later swaps. Asking about a wallet's whole purse would tie all its
payments together. So a copy whose swaps made no change and left the smallest coin is still noticed only by `rescan` or a
payment.

**Test.** `a_balance_or_an_idle_server_notices_a_swap_of_its_lost_self`.
