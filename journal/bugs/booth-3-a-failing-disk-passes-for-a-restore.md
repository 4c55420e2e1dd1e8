# booth-3: a server that is restarted on a failing disk holds its refunds as if it were a copy

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Serve a shop, and sell order 1. Run `prlimit --pid PID --fsize=41000`, which stands for a disk that refuses writes, and put orders until the server dies.
Start it under the same limit, as a supervisor would, so that it dies again. Then start it without the limit. A refund gets 503, `restored`.
Without the second failure, or at 32d1b9f9, it is `ready`.

**How bad.** **The fix of kiosk-18 caused it.** That wallet's refunds and withdrawals stop until an operator runs `resume`, and they are told of a copy that does not exist. Nothing is lost.

**Cause.** For a torn log, the wallet's database calls `remove_stamps` and then `end_log`. `Store::open` knows a crash from a copy only by seeing the stamps vanish during its own call.
If the process ends before the new stamp is saved, the next one finds none, and takes the folder for a backup.

**Fix.** Before it opens a wallet, the server notes the folder's stamps in `opening.json`, and keeps that until a new stamp is saved. It holds the shops unless their stamp is noted there.
The file names its own birth, so a copy of it vouches for nothing, on a file system that keeps births.
A row that says "the log was cut short" would need no file. It was not tried, since it changes how every wallet's database is opened.

**Cost.** Three more syncs for each wallet at a start.

**Test.** `a_start_that_fails_on_a_full_disk_is_not_taken_for_a_restore`.
