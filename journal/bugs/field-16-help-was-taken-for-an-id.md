# field-16: `--help` was taken for a payment's id, and made money

**Found by** a tester, a model, in 0.7.0.

**How it showed.** `tallow treasury deposit REQUEST --help` recorded a payment called `--help`, and the wallet minted it. The real transfer's report then got status 3, which says to give it back.
`issue 7 --order --help` issued 7. Eight subcommands answered a bare `--help` with an unrelated error.

**Cause.** Those commands take other people's text, which may begin with a dash. Their help flag was turned off, so that a stranger's `--help` could not end with status 0 (treasury-6, clients-1).

**Fix.** One rule, in `errors::main`, before any command runs. The words `-h` and `--help` are never a value, unless they follow `--` or `=`. Where the parser would not have given help itself, they print the help and exit with 2.
So an operator's slip moves no money, and a stranger's text still cannot pass for success.

**Tests.** `every_subcommand_gives_its_help` and `a_call_for_help_is_never_an_id_and_never_passes_for_success`. The older `text_from_a_customer_or_a_core_system_is_never_an_option` now gives those two ids after `--`.
