# roll-2: the alarm `rival` said to run `recover`, which found nothing to recover

- **Found by** a tester of the new recovery (a model), on real processes. It is open.
- **How it showed.** A machine was added after the backups, and went through a recovery. It was paused while the others and the operator's folder were restored and recovered. When it woke, every sequencer raised `rival` for "node 13, node 14". `recover --accept-loss` said "There is nothing to recover". Payments cleared, but `status` stayed red until that machine was stopped, and nothing said where those nodes were.
- **Cause.** A `Testimony` reaches `note_rival`, but `recover` finds rivals only among the nodes that it can ask (`is_whole`), and none of its lists names these. The sequencers do not pass on a rival's marks.
- **Made by** 4b2c2065, the fix of operator-7. d0c48d0f never hears such a node.
- **Left to try.** Have sequencers report their rivals to `recover`. It may be enough for the alarm and the command to name the way out: add the machine to `bank.toml`, or stop it.
- **Test.** `a_rival_that_only_the_sequencers_hear_is_not_passed_over_in_silence`. Its stand-in sequencers give only the alarm's text, so a fix that adds a field to their status must fill it in there.
