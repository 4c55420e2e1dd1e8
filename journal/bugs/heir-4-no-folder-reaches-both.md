# heir-4: after a rotation of certificates, nothing can reach the backups of replaced stores

**Open.**

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it shows.** `recover` advised an old copy of `admin/`, which the sequencers refuse. That advice came with the fix of vault-4, was never tried, and is gone.
- **Cause.** One run must reach the sequencers and the old stores, and a removed machine cannot be given a bundle under today's authority.
- **The fix to try.** A bundle for a removed store that serves only to be gleaned from, with [heir-2](heir-2-a-remembered-removal-shuts-out-the-backup.md)'s fix. It was not tried.
- **Test.** It shares heir-2's, since that fix must come first.
