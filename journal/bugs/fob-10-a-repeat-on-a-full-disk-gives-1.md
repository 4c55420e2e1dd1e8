# fob-10: a repeat on a full disk gave 1 for a withdrawal that was paid

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Lose the reply to the melt of `withdraw --order`, which gives 4. Repeated under `ulimit -f 1`, it gave 1, the status of too little money. The payout was in the feed.

**Cause.** Opening a wallet writes a stamp, and only a disk that failed after that counted as doubt.

**Fix.** A command that can give an order exits with 4 if the disk fails while the wallet is opened. A damaged database still gives 1. It costs nothing.

**Test.** `a_repeat_on_a_full_disk_gives_4`.
