# notary-4: `resume-mints` took a restored `treasury/` for the live one

**Found by** a tester, a model, in the fix of ebb-2.

**How it showed.** Redeem once, back up the disks and the operator's folder, and redeem 256. Restore both, with no archive. `resume-mints` ended the hold without a question, and the same coins were redeemed again.

**Cause.** The command trusted a folder that had noted all the redemptions that the books count. Every copy that is as new as the restored disks has.

**Fix.** The count is deleted. Once any keyset has expired, the hold ends only on the operator's word, `--redemptions-repeated`, and the refusal says that a backup lacks the latest redemptions.

| Option | Verdict |
|---|---|
| Trust a folder whose mark is in the lost history | It is newer than the disks, and can still be older than a redemption. |
| Ask nothing if the archive was read, since redemptions wait for it | A bucket can go back too. An operator who knows that it has not gives `--archive-is-current`, and then nothing is held. |
| Derive the new coins from the old coin alone, so that a second redemption yields the same ones | A payer would be shown its payee's coins (ember-1), the keyset may differ, and a holder can bring its own outputs. |

**Cost.** After a loss, every bank with an expired keyset needs the flag.

**What has no fix.** Let every disk, the archive and every `treasury/` go back to before a redemption. In another run the holder never came. The two hold the same bytes, and the holder's request must be paid in the second.
So it is paid again in the first, like any other spend that an accepted loss took.

**Test.** `no_copy_of_the_treasurys_folder_passes_for_the_one_that_made_every_redemption`, which failed before.
