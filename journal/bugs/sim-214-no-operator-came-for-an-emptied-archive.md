# sim-214: no operator came for a bank whose archive was emptied

- **Found by** `214 --archive`, at 2a46249e. It was `Stuck`, with no wrong answer.
- **What happened.** The bucket lost every object, and the operator began it anew. Two sequencers had rebooted, so they had to read the archive before they took the third's word. A place that is only offered can expose no backup, so they waited for `recover --disks-are-current`, as docs/backup.md says.
- **The simulator was wrong.** After the faults, its operator gave that word only if no sequencer vouched for the bank.
- **Fix.** It also gives the word if the bank has stalled, two sequencers lack proof, and the archive holds nothing but the offer. It accepts no loss, and no limit has changed. The seed's trace is the same until the operator acts.
