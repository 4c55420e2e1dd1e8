# kc-14: wallets and shops are not encrypted at rest

**Open.** The merchant's TLS and the teller, which share this id, are in [another file](kc-14-a-teller-sees-the-coins.md).

**How it shows.** A search for text finds the seed in a wallet's file or backup. Whoever has it can restore the wallet's money, also what is earned later.

**A fix** must encrypt whole pages and log entries, since coins lie beside the seed, and keep the key outside the folder.

**Test.** `a_wallets_file_does_not_show_its_seed`, which is expected to fail.
