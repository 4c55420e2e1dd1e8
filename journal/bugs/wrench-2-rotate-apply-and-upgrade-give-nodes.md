# wrench-2: `rotate`, `apply` and `upgrade` give the nodes a revoked access key untried, and a bank with `at_risk` stops

**Found by** a tester of the operator's commands (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** a command

**Promise:** docs/operating.md: `upgrade` "refuses a `machines/` that is older than the bank"; `apply` does not undo "an archive that another folder
has applied", and payments go on during it (O9).

## Steps

At `at_risk = 0`, folder A replaces the bucket's access key by `apply`, and the old key is revoked. Folder B, a copy from before, runs
`rotate seed` (or the argument `apply` or `upgrade`), and `machines/` is copied. These are steps 2 and 3 of "After a theft of signing keys".

With `typo` there is one folder: the new key is mistyped in `s3-credentials`, and `rotate seed` comes next.

## Got

No command refuses. Sequencers and stores take up the dead key and get 403s, and no payment clears. The command waits for a leader. `status` names the cause.

It showed in 4 of 4 runs, one each of `seed`, `apply`, `upgrade` and `typo`. The controls of `seed` and `typo` passed. The other forms and controls were not run.

## Cause

No fix caused it: those of lever-12, shift-5 and trail-6 leave it. Every check compares the fingerprint, which omits the credentials.

- operate/apply.rs `open_vault` (`rotate`, `revoke`) never calls `prepare`.
- archive_change.rs `prepare` skips the probe if *this folder's* bundles have the same key (`is_bundled`), as those of an old folder do.
- upgrade.rs `check_bundles` does not probe.

## Control

If B has the new key, `rotate seed` ends and payments clear.

## A fix to try

Probe the access that the bundles will hold, in every command that ends in a copy, and refuse on a 403.

## Test

See its [known issue](../../README.md#known-issues).
