# wallet-20: Nutshell loses its change if the reply to a locked payment is lost

**Found by** a tester of the wallet (a model).

**How it shows.** Nutshell 0.21.0 held one coin of 1,024, and sent 21 under a lock. The reply was lost, and a restore from its seed found nothing.

**Cause.** In a locked payment Nutshell gives the change random secrets too, and drops them when a connection breaks. The fault is Nutshell's, and no
bank can mend it. Ours was the manual's assurance that a restore finds dropped outputs.

**It is a limit, and not ours to fix.** The secrets were never anywhere but in the memory of a process that has ended. The bank saw them only blinded, so nothing that it keeps or answers can bring them back. The manual now says what is lost, and how to risk little.

**Test.** That of [trail-22](trail-22-one-lost-reply-to-locked-payment.md), which is expected to fail.
