# trail-22, kc-10: one lost reply to a locked payment costs a Nutshell user that payment

**Found by** a tester of old leads (a model). It has **no fix** in Tallow.

**How it shows.** Nutshell 0.21.0 has 4,096, and runs `send 1000 --lock P2PK:KEY`. The connection breaks after the swap commits. No token is printed, and its words restore 3,096.

**The lines at fault,** in Nutshell 0.21.0:

| Where | What it does |
|---|---|
| `cashu/wallet/secrets.py:274-286` | For a locked payment it draws random secrets for the change, gives the locked outputs random nonces, and derives no blinding factor. None follows from the seed. |
| `cashu/wallet/wallet.py:799` | It sends the swap, with all of those only in memory. |
| `cashu/wallet/wallet.py:810` | It saves them, once it has the reply. A broken connection raises before that, and nothing retries. |

**No bank can help.** The bank saw the outputs only blinded, so nothing that it keeps can give the secrets back. It could only undo the swap. But take two runs in which the bank writes its reply and the connection then breaks.
In one the reply had arrived, and its coins may be anywhere. In the other it had not. The bank sees the same, and undoing the first would honour a coin twice.

**What to do.** Make locked payments with another wallet, or from a Nutshell wallet that holds only that amount. Paying a merchant's request is safe:
its lock has a `locktime` tag, for which Nutshell stops before any swap (`cashu/wallet/cli/cli.py:324-326`), and a plain payment's outputs follow from the seed.

**Test.** `test_nutshell_loses_nothing_with_the_reply_to_a_locked_payment` in `interop/`, which is expected to fail. Only Nutshell itself shows the bug.

## An attempt to beat this proof

A model that did not write the proof tried to beat it. It read each line above in Nutshell's source, and found it as stated.

- **Refuse such a swap.** The outputs are blinded, so it looks like any other.
- **Undo a swap whose reply was not acknowledged.** The acknowledgement can be the message that is lost, and a cheat would hold it back.

**Verdict:** it stands.
