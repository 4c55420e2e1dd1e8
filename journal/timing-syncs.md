# Each voter times its own syncs

## The problem

A signer [has room](rooms.md) for what it finished in 250 ms and three *floors*. The leader guessed the floor from its commits: a round that committed few bytes for its length was all sync or distance.
Two traces showed that guess flooding a bank that was already full.

| Trial | What the leader saw | What it was | Then |
|---|---|---|---|
| `tallow-sim 22 --load` at f30bd4bc: starved disks, with a zone down | 873 bytes in 284 ms | One disk had that entry in a write of 44 KB, and the other in a write of its own. Only what both hold commits. | Signers took 2 s of work on trust. That gave a floor of 2 s, and p99 was 3 s. |
| Sequencers that clear 300 payments a second | No commit of the term under 71 ms | The followers' long turns | Batches of a second. One seed of 18 cleared 9% of its best, which we put down to the same cause. |

## The options

| Design | Outcome |
|---|---|
| Count all that was uncommitted during a round | Not built. When syncs turn to 200 ms a full room is uncommitted too, so the floor would never rise. |
| The leader times each voter's acknowledgements | Not built. The sizes are right, but a follower's long turn still passes for a sync. |
| **Each voter times its own writes, and its pings carry that and its distance. The floor is a quorum's.** | Chosen. |

A voter knows the size of each write, so time that the size cannot explain, beside the write before, is the sync's. A write that is under way counts already, so the leader has heard of a slow sync when it commits.
The floor also outlives an election. Rounds, overlong rounds, the quickest commit of a term and the exception for a crowded leader are gone.

Separately, a signer takes nothing on trust for 10 s after it was nearly full. Trust is for a signer that does not know what the bank can do, and that one knows.
The price is that a bank whose payments take 200 ms already needs a few seconds more to grow into slow syncs.

## What went wrong on the way

| First try | What happened | Now |
|---|---|---|
| A stalled turn counted for 30 ms of a write, and each ping could add 1 ms to a distance. | On sequencers that were always busy the floor crept to 100 ms. The median pause went from 350 ms to 600. | A stalled turn counts for nothing, and a distance rises only while round trips are steady. |
| Stalled turns counted for nothing. | On a machine with a load of 100 and syncs of 1 s, signers' rooms collapsed now and then, and 18,429 payments got a 503. The old floor gave none. | They count for up to twice the write's prompt turns. |
| A signer took its own distance from its quickest poll in ten minutes. | `tallow-sim 53 --load`, on the way to 72e92478, moved zones from 2 ms to 100, and gave 493 503s. | It still goes by its quickest commit at this leader. |
| A distance rose whenever round trips were steady. | A full link's are steady. The floor crept to 85 ms, which allowed a longer queue, and so on. `365 --load` and `460 --load` recovered late, at about 9d4febaa, and were the only misses in 523 seeds. | It rises only while the log is idle. |
| We blamed the gateways' links for those, and gave less room to a gateway with slow pings. | One seed of 18 missed just as before. We had not looked at the floor. | Dropped. |
| A sync's time rose only by what a write's size could not explain. | By reading: a slow sync that begins with a much larger write is never noticed. | Any two writes of different sizes also give it. |

So if a route grows longer under a load that never pauses, the floor stays too low by up to that much. Without it the horizon is still 250 ms, which covers 100 ms of distance.
