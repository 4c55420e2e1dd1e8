# trail-22, kc-10: one lost reply to a locked payment costs a Nutshell user that payment

**Found by** a tester of old leads (a model). It is **open**.

**How it shows.** Nutshell 0.21.0 has 4,096, and runs `send 1000 --lock P2PK:KEY`. The connection breaks after the swap commits. No token is printed, and its words restore 3,096.

**No fix is possible here.** The locked outputs' secrets were random, and only in Nutshell's memory. The bank saw them blinded, so it cannot give them back.
Nor can it undo the swap: it cannot tell a lost reply from one that arrived, whose coins may be anywhere. Nutshell must save its outputs first.

**Test.** `test_nutshell_loses_nothing_with_the_reply_to_a_locked_payment` in `interop/`, which is expected to fail. Only Nutshell itself shows the bug.
