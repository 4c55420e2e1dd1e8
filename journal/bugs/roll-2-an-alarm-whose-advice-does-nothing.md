# roll-2: the alarm `rival` said to run `recover`, which found nothing to recover

- **Found by** a tester of the new recovery (a model), on real processes.
- **How it showed.** A machine was added after the backups, and went through a recovery. It was paused while the others and the operator's folder were restored and recovered. When it woke, every sequencer raised `rival` for "node 13, node 14". `recover --accept-loss` said "There is nothing to recover". Payments cleared, but `status` stayed red until that machine was stopped, and nothing said where those nodes were.
- **Cause.** A `Testimony` reaches `note_rival`, but `recover` finds rivals only among the nodes that it can ask (`is_whole`), and none of its lists names these. The sequencers do not pass on a rival's marks.
- **Made by** 4b2c2065, the fix of operator-7. d0c48d0f never hears such a node.
- **Fix.** A sequencer tells `recover` the furthest commit and the lineage of each rival that it hears. Those of nodes that no list names count as the operator's own marks do. So the command names them, and `--accept-loss` gives their history up.
- **Cost.** None.
- **Test.** `a_rival_that_only_the_sequencers_hear_is_named_and_can_be_given_up`, which asks more than the marked test did.
