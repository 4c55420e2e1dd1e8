# deputy-1: a copy of a signer could take its twin's verdict

- **Found by** an independent reader of [deputies](../deputies.md) (a model). It was never released, and no run showed it.
- **How it would show.** Two copies of one signer's memory image run at once, and give the same tag to different claims. One is told that the other's has committed, and signs a spend that is on no log.
- **Cause.** The leader answers on the connection that asked. A deputy or a relay sends to whichever connection last spoke under the signer's id, and the signer went by the tag alone.
- **Fix.** A signer keeps a running hash of every claim that it sends. A verdict of "committed" carries that hash as of its last claim, and counts only if it is the signer's own.
  A digest of each run would not do, since a deputy's runs overlap the leader's, and the signer forgets a claim once either has answered.
- **Cost.** One XXH64 of each claim at the signer and at the leader, and 16 bytes for each message of claims and each run of verdicts.
- **Test.** `a_copy_of_a_signer_takes_no_verdict_on_its_twins_claim`. The simulator copies no signer's memory.
