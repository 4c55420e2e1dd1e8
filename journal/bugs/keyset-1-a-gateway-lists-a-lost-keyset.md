# keyset-1: a gateway that runs through a restore goes on listing a lost keyset

- **Found by** the simulator, in about one `older-than-nodes` seed of 500. It has not been tried on real processes.
- **How it shows.** A restore loses a `rotate seed`, and the operator wrongly says `--disks-are-current`. A gateway that kept running lists the lost
  keyset as active. Wallets ask for coins of it, and are refused with 12001. Restarting the gateway should end it, since it holds the list only in memory.
- **Cause.** The bank goes on in the same generation, with a lower version of the view. Within a generation only a higher version is news
  (`Edition::is_news_to`). So no signer sends its catalogue (`Signer::pong`), and the gateway would not take it (`Pages::update`).
- **The simulator hid it for a while.** After seed 9045 failed, commit 6de9c3f made that disaster reboot the gateways. That is taken out again.
- **Fix.** A pong names its signer's view. One version cannot tell a signer that lags from a bank that has gone back, but time can: a signer that hears a
  leader is at most a poll behind it. If every such signer has been behind the gateway for 3 s, the gateway takes the next catalogue, whatever its version.
  Beginning a generation at each release of a hold was turned down, since every power cut would then be a recovery.
- **Cost.** 16 bytes in a pong. The lost list is served for those 3 s.
- **Test.** `a_gateway_that_runs_through_a_restore_lists_the_keyset_that_the_bank_signs_with`.
