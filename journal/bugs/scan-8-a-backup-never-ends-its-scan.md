# scan-8: a backup's coins expire while its commands succeed

**Found** by the [outside test](../fourth-test-of-0.5.md): a wallet that was put back from a backup ended 49 sat short, after some 70 commands.

**Cause.** `pay`, `receive` and `settle` scanned only as far as their own order needed, which is the active keyset. Only `balance` and `rescan`
walked the retired ones. So change that the lost copy had in a retired keyset was never found, and so never refreshed.

**Fix.** A command that has reached the bank finishes any scan, after it has printed its result.

**Cost.** The first such command on a backup exits later, by the time that the scan takes.

**Test.** `any_command_on_a_backup_finds_the_coins_of_a_retired_keyset`.
