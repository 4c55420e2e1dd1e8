# sim-14: the judge did not know that the operator had given a store up

**Found by** the simulator, in `14 --disaster lone-zone` at `1747c5c8`.

**How it showed.** A store had spends that the bank lacked, and its zone was lost. The simulated operator ran `recover --without` for it. The store came back before the command had ended.
The command began one more generation and sealed the store unread. The store refilled, and the judge said that it had given up records.

**Cause.** The judge was wrong. `--without NODE` gives up what only that node has, whether or not it runs ([recovery](../../docs/recovery.md)). The judge was never told of the option.

**Fix.** It is now. A store may drop records only if a command whose operator named it has planned the very generation that it joins, and the store has saved that generation's seal.
Every other store is judged as before. No seed's course changes.

**Test.** The seed, which takes the same course and passes. There is no seedless test.
