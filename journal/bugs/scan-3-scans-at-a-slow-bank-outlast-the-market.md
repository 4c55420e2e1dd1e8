# scan-3: scans at a very slow bank outlast the market's time (open)

**Found by** `tallow-sim 138 --market` at 939d792a, and traced at df8bf16b. The other 99 seeds of `100..200` passed.

**How it shows.** Stuck: a user who restored its words is still scanning at the run's limit. With coins that last seconds, the same overload can let one expire.

**Causes.** The bank is 16 times slower than usual, and clients wait 0.1 to 1 s for an answer.
1. A gateway's status queue had room for at least 256 units of work, which was 2 s here. Clients left before their turn: from 10 s to 60 s, under 3% of state checks were answered.
   Walks wait for the check of the purse, which once took 18 s. [A patch](../../experiments/status-room/README.md), not adopted, shrinks that room.
2. The bank answers at most about ten restores a second, and 14 wallets share them, most of which seem only to be searching retired keysets. The scan gets one or two a second and needs dozens,
   while a new keyset opens every 10 s.

**Measured.** Each change was switched on at 30 s of the failing run, so that the seed was not redrawn before then. None of these runs ended its scan in time.

| Change | State checks sent from 50 s to 60 s |
|---|---|
| None | 5,249 |
| The shorter status queue | 1,400 |
| A search outside a scan walks one keyset at a time (not adopted) | 2,577 |
| Both | 288 |

From the start of the run, either change alone passes seed 138, and both together do not. It passes since the fix of scan-4, which made those searches cheaper. That may have ended this bug, or only moved the seed.

**Seen again** in `tallow-sim 83 --market` at 14e0dc2a, one of `0..100`, with the same slowness and schedule. A user restored its words at 102 s, and was still walking at 130 s. It was not traced, and later commits moved the seed.

**And as Burned** in `tallow-sim 41000086 --market` at 6da1c039, where coins last 36 s. The bank, 16 times as slow, was all but stopped from 15 s to 29 s, and had not worked off its wallets' queries at 66 s.
A token expired while its payer waited. From 45 s to 60 s a swap took 57 ms at a signer, but a status query 409 ms, and clients left 62% of those that were admitted.
We guess that queries wait behind restores for the signers' background threads.

| From 20 s, in the gateway's queues of queries | A coin expires, or a first token is refused, at |
|---|---|
| No change | 66 s |
| Less room | 45 s |
| Newest first under overload | 47 s |
| Both | 51 s |

From the start of the run either change passes, which shows only that it moves the seed. Neither was adopted. Next we would let small queries go before restores at the signer.

**And in `175 --market`** at 47d206b9, which is in CI's range and passed at 32d1b9f9. The bank is again 16 times as slow. Most of a restored user's queries get a 503 or no answer,
and it is still walking at 90 s. We read only that much of the trace, tried no fix, and did not find which commit moved the seed. So a regression is not ruled out.

**Test.** `.ci/run` expects that seed to fail in this way. Any change can move it.
