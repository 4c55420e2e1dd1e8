# keyset-1: a gateway that runs through a restore goes on listing a lost keyset

**Open.**

- **Found by** the simulator, in about one `older-than-nodes` seed of 500. It has not been tried on real processes.
- **How it shows.** A restore loses a `rotate seed`, and the operator wrongly says `--disks-are-current`. A gateway that kept running lists the lost
  keyset as active. Wallets ask for coins of it, and are refused with 12001. Restarting the gateway should end it, since it holds the list only in memory.
- **Cause.** The bank goes on in the same generation, with a lower version of the view. Within a generation only a higher version is news
  (`Edition::is_news_to`). So no signer sends its catalogue (`Signer::pong`), and the gateway would not take it (`Pages::update`).
- **The simulator no longer shows it.** After seed 9045 failed, commit 6de9c3f made that disaster reboot the gateways. That changed the test and
  mended nothing: it hides this bug. Take the reboot out again with the fix.
- **The fix to try.** The gateway must tell a signer that lags from a bank that has gone back, and a version cannot. It needs something that names the
  history, or every release of a held bank must begin a generation.
- **Test.** `a_gateway_that_runs_through_a_restore_lists_the_keyset_that_the_bank_signs_with`, expected to fail. Its signers are models, which
  also send only a later catalogue, so a fix in the signer or in `recover` must be copied to that rig.
