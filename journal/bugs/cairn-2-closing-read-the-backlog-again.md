# cairn-2: a sound archive that was catching up could not be restored

- **Found by** a tester (a model), who lost the region with 110 MB of a backlog archived, and restored over 24 Mbit/s.
- **How it showed.** `recover` ended with "no progress while fencing the old generation", on every try.
- **Cause.** Objects of a backlog have no summary, so the books are rebuilt from all of them. `recover` did that again after closing the archive, in a step that must show progress within 30 s.
- **Fix.** Closing goes on from the books that opening has built, once it has checked that their last object is still there. So it reads only what was added in between.
- **Test.** `closing_does_not_read_again_what_a_leader_wrote_while_it_caught_up`.
