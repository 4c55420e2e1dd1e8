# pouch-13: in Node, one busy process keeps another out of the wallet

**Found by** a tester of the wallet library (a model), on the packages of 0.7.0.

**How it showed.** Beside a process that made payments of 2 s one after another, 6 of 26 calls gave `busy` after 15 s.

**Cause.** A waiter polled the lock every 5 to 25 ms, and its holder took it again within a millisecond.

**Fix.** A process takes `NAME.next.lock` first, and holds it until it has the turn. So the holder of the last turn cannot pass a waiter. Among three or more, the next is drawn by chance, on equal terms.

**Cost.** One more empty file, and one more lock for each call.

**Test.** `a busy wallet lets a waiting one have the next turn`.
