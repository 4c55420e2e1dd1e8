# clients-12: overdue payments cost the square of their number

**Found by** a tester of the clients (a model).

**How it showed.** 1,000 payments that fell due together held a command for 65 s.

**Cause.** All were opened at once, and each answer saved them all and built every request again.

**Fix.** They are taken back 32 at a time. Each answer still rewrites the list of unsettled payments, about 80 bytes for each, so the square remains
with a far smaller factor.

The script's 749 payments now take 4.6 s of CPU, where 1,000 took 54 s.

**Cost.** A program that drives `Wallet` itself must call `refresh` again when those have ended.

**Test.** `payments_that_fall_due_together_are_taken_back_a_few_at_a_time`.
