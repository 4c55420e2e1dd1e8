# notary-4: `resume-mints` takes a restored `treasury/` for the live one

**Open.** A tester found it in the fix of ebb-2.

- **How it shows.** Redeem once, back up the disks and the operator's folder, and redeem 256. Restore both, with no archive. `resume-mints` ends the hold without asking for `--redemptions-repeated`, and the same coins are redeemed again.
- **Cause.** The command trusts a folder that has noted all the redemptions that the books count. Every copy that is as new as the restored disks has.
- **What would fix it.** No count can tell. Ask for the operator's word whenever a keyset has expired, unless the archive was whole, since redemptions wait for it.
- **Test.** **No test yet.**
