# vault-3: a copied memory folder with no `origin` vouched for a whole restore

- **Found by** two testers (models), each on real processes.
- **How it showed.** The data and memory folders were backed up under 0.3.0, or after a logout had deleted the markers. Coins were spent, and all was put back. Nothing held the bank, and the coins cleared again.
- **Cause.** The fix of [fork-known-3](fork-known-3-a-copied-marker-vouches.md) believed any folder without `origin`. Earlier releases wrote none, and nor did a sequencer that wrote a deleted marker again.
- **Fix.** That sequencer now writes `origin` first. A folder without one is believed only if its marker was last written over a second after its file was created. A running release rewrites it every second.
  A copy is written once, as it is created, or is given an earlier time. `recover` also takes no marker for proof that does not vouch, since 0.3.0 wrote them during a hold.
- **Turned down.** Believing no such folder, which is simpler. Every upgrade would then be held, and one with a zone down would need an accepted loss.
- **Cost.** An upgrade is held once on a kernel before 5.18, whose tmpfs keeps no time of birth.
- **What is left.** An earlier release's marker that is written over the very file that is there. Nothing on the machine then differs from an upgrade that was killed as it began.
- **Tests.** `a_marker_that_is_written_again_after_a_logout_has_an_origin` and `a_marker_of_an_earlier_release_is_believed_unless_it_is_a_copy`.
  Two tests stood in for a memory image by deleting `origin`. They now keep a valid one.
