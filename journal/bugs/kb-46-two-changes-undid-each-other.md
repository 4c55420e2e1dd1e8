# kb-46: two changes to one zone's stores undid each other

**Found by** the author of [range moves](../range-moves.md), who left it as a limit.

**How it showed.** Two operators each removed another store of one zone. Each command called off the other's moves and their copies, so both could go on for ever in a large bank.

**Cause.** A command evens out the zone anew at every step, among the stores that it alone means to keep.

**Fix.** A command that has seen its moves in the log, and finds them called off in a later view of that generation, stops and says why. The other then ends in peace.

Waiting for the other's moves would not do. Once they end, the one that waited would move ranges back to the store that the other is about to unlist. Nor can the second command be refused, since calling
off moves is how a dead new store is removed.

**Cost.** The first command must be run again.

**Test.** `a_change_whose_moves_another_has_called_off_stops_and_leaves_the_others_alone`.
