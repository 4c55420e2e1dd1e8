# load-7: one gateway takes slow signers from the others

**Found by** the simulator, in `tallow-sim 16 --load starved-signers`.

**How it showed.** With a zone down and three times the load, p99 was 679 ms from 2 s after the overload, against 27 ms before it. One gateway had fifteen times the other's share of the signers. It had stopped
shedding, so its queue grew back to 1.5 s of work. The other shed even the steady load for 3 s after the overload, since the first still held the signers.

**Cause.** A window was steered once a round trip, by the first pong after an answer. A slow signer works in batches, so its queue went from nothing to 170 ms and back, and was shortest just after it had answered. The gateway
whose work made up those batches often saw no queue, and grew. The other saw one, and shrank to the smallest window.

**Fix.** A gateway steers by the mean of the round trip's pongs, which is much the same for all gateways. The two then had 48 and 52%, and p99 was 24 ms. A round trip of under 25 ms has one pong, so nothing changes for it.
Signers' windows for stores are as they were: a store reports only when it answers, so a mean would have the same bias, and no trial has shown harm.

**What lost.** Letting the mean only hold back growth left shares of about 37 and 63%.

**Cost.** In four simulated trials starved signers' best rate was up to 2% lower. A window shrinks for a signer that answers nothing when the mean passes 250 ms, which can be twice as late. On real processes with
`--arithmetic library`, on six cores of a very busy machine, the old build cleared 2,060 to 3,250 a second in three runs and the new 2,170 to 3,140. Peak rates were not measured again.

**Test.** Signers now [say how much they can take](../rooms.md), and that window is gone. `a_full_signer_is_shared_alike_with_gateways_that_come_later` guards the shares.
