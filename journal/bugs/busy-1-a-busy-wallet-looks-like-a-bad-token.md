# busy-1: a wallet in use gave the status of a bad token

**Found by** two testers who ran a shop (models). Every release up to 0.4.0 has it.

**How it showed.** Of four `receive` commands at once, three gave 1, "in use by another process". With eight workers, 97 sales of 100 failed so.

**Cause.** The folder's lock was tried once, and its failure was an ordinary error.

**Fix.** A command waits for the folder within `--patience`, and then gives 4.

**Cost.** A command can take up to twice its patience: once for the folder, and once for the bank.

**Test.** `commands_on_one_wallet_take_turns`.
