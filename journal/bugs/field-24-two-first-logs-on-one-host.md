# field-24: with local volumes, a zone's two sequencers can be bound to one host

**Found by** a tester of the manual and the bindings, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** On a real Kubernetes scheduler, both Jobs of `--new-bank` ran on the idle host, which bound both volumes there. One sequencer of each zone then stayed Pending.

**Cause.** The Jobs have no anti-affinity, and the pods get theirs only after the volumes are bound.

**A likely fix.** Give the Jobs an anti-affinity. A Job that has ended no longer counts for it, so formatting in the StatefulSet's own pod would be surer.

**Test.** `whatever_binds_a_sequencers_volume_keeps_away_from_other_sequencers` is expected to fail.
