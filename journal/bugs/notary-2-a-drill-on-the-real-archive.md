# notary-2: a drill can reach the real archive under another name

- **Found by** a tester, in the fix of novice-2.
- **How it showed.** The drill's `bank.toml` named the real bucket by another `endpoint`. `recover --drill` took the archive over, and the real bank stopped with "history lost". Its own recovery then inherited the drill's pause, which no command ends.
- **Cause.** The guard compares a fingerprint of the `url` and the server's name. And a recovery dropped the drill's pause only if every disk was empty.
- **Fix, of the second half.** Without `--drill`, a recovery keeps that pause only if a node's own disk has it. The test is `a_real_bank_does_not_become_a_drill_by_its_archive`.
- **Still open.** The guard does not know a second name of one place, so such a drill stops the real bank until it is recovered with an accepted loss. It could refuse a "copy" that is still growing. **No test yet.**
