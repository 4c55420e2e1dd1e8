# One deadline for a wallet's command

The wallet had three waits, each with a rule of its own. A command's own deal was repeated, others got one try however much time was left or
however little, and any answer began the wait anew. That let coins expire (wallet-1), let commands spin (wallet-3) or overrun (wallet-8), and
never let a slow swap finish (reports-3).

Now `Online::pursue` is the only wait, and `Patience` the only clock. An aim says which requests are insisted on, which get one try, and which
none. A swap that waits for a thaw or a locktime is never insisted on, unless it is the command's own.

| Rule | Reason |
|---|---|
| Each request that is insisted on gets one attempt of 2 s or more, even past the deadline | `--patience 0s` must still work at a healthy bank, and a scan that is never answered must not use up a refresh's turn. |
| The request that has failed least goes first | One that the bank never answers starves no other. |
| A question's first answer is progress, and its fifth is a failure | A deal may ask the same before and after a refusal. A swap is known by its inputs, since a circle can draw new outputs. |
| Keysets and the time are never progress, and a request that has failed for a whole patience is given up | See below. |
| Work goes in turns of 3 s, with a new list of keysets in between | A freeze or an archiving is noticed in the middle of a command. |

## What failed

The first version counted every new answer as progress, for all requests alike. At a bank with epochs of 4 s, each new keyset's keys were such
an answer, and so was each refresh. A `balance` whose restores were never answered then never ended. Both a test and a bug's script hung on it.

Bytes that move were to count as progress too. A client cannot see them: a request's body goes into the kernel's and the proxies' buffers at
once. So an attempt's limit doubles instead.
