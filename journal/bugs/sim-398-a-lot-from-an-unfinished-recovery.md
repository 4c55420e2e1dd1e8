# sim-398: the judge took a lot from an unfinished recovery's log for a fork

- **Found by** the simulator: `398 --spread` near 2459d02b, `4 --disaster rival-generation` at e0081986, and the plain seed 151 at 0a4e303c.
- **How it showed.** One sequencer entered a generation that never committed an entry. The next recovery pooled its log, and the judge said that it fed a store on a fork.
- **Cause.** That log counts all that its recovery kept as committed, and the judge knew of no such commit. The bank is right: those claims were judged as a tail, and the recovery might have finished.
- **Fix.** The judge treats such a lot as a tail, which it checks once some history has it.
- **Cost.** As with a fork, such a claim is kept even if a rival of it turns up later. That shows as `deficit`.
- **Test.** The last two seeds pass with the fix at their commits. No test stays, since changes redraw them.
