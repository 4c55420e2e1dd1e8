# lever-4: a recovery revived a removed operator

**Found by** a tester of the operator's tools (a model).

**How it showed.** An operator was added and removed after the backups. After their restore her certificate worked again, and `operators remove` could
not name her.

**Cause.** A recovery revoked only the operators whom the restored log listed.

**Fix.** It keeps every operator's revocation that any view has, and the highest floor under the archive's key.

**Turned down.** Hearing only listed operators: one whom a lagging sequencer does not know yet could not end a power cut.

**Cost.** A field in the view. If no view that the recovery finds has the removal, only `rotate certificates` shuts her out.

**Test.** `a_recovery_revives_no_operator_who_came_and_went_after_the_backups`
