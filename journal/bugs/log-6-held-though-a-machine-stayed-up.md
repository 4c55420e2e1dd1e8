# log-6: the bank is held though a machine stayed up

**Found by** a tester of the log (a model).

**How it shows.** One zone's nodes were stopped 40 s before the others, whose machines then rebooted. An hour later the bank was held, and said that
every machine had rebooted.

**Cause.** Anchors are renewed every ten minutes from the voters heard in the last 2 s, so that of a sequencer which is down at that instant is
dropped.

**Fix.** The hold no longer rests on anchors. The stopped sequencer's marker [vouches](../vouching.md), unless it has lost its vote
([vouch-3](vouch-3-a-stale-marker-vouches-for-backups.md)). That left log time
an hour behind, so a renewal now also keeps the anchor of a machine that it does not hear, up to three anchors in all.

**Cost.** Such a sequencer knows nothing of what followed its stop. If the other two were restored, only the stores and signers can object.

**Test.** `a_machine_that_stayed_up_spares_the_hold_even_if_its_sequencer_stopped_first`, in `crates/roles/sequencer/tests/group/holds.rs`. It checks the hold
and log time.
