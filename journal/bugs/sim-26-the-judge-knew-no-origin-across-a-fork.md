# sim-26: the judge knew no recouped coin's origin across a fork

**Found by** the simulator, in `26 --disaster rival-generation` at `5f162a17`. The seed takes another course on later commits.

**How it showed.** An honest recouped coin got 10001, "no output on record fits a coin and its blinding factor".

**Cause.** The judge was wrong. The coin's output was committed in generation 1. Two zones then went back to before that generation, and the operator wrongly vouched for their disks.
That fork is excused, and it refused the coin, since it had no such output. A later recovery went on from generation 1, so the output was not among the lost ones, and only those excused the refusal.

**Fix.** The refusal is also excused if the spend that paid for the coin is on the other side of a fork, and that side spoke during the call. The judge uses the same test for other denials.
No seed's course changes.

**Test.** The seed passes on `5f162a17` with this change alone, and takes the same course. There is no seedless test.
