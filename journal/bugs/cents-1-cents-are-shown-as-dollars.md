# cents-1: cents were shown as dollars

**Found by** two testers (models), who compared Tallow with other wallets. Every release up to 0.4.0 has it.

**How it showed.** With `unit = "usd"`, `tallow issue 150` was "150 usd" in the wallet, `status`, `audit` and the status page. Every other wallet showed 1.50. `invoice 12.50` was refused.

**Cause.** NUT-01 has amounts count a currency's minor unit, and we printed the count beside the currency's name.

**Fix.** One module, `tallow_cashu::amount`, shows and reads amounts. The decimal places come from ISO 4217, by a library, with Bitcoin and the common stablecoins beside it.
A whole number in an argument still counts the minor unit, since scripts depend on that, and a number with a point is the value. More places than the unit has are refused, so `1.000` is never taken for a thousand.
JSON still counts the minor unit. `check` and `init` refuse the reserved unit `auth`.

**Cost.** A script that parses the text of a bank in such a currency must read the point, or use `--json`. An operator who took `1` for one dollar must know that wallets never did.

**Tests.** `amounts_in_dollars_are_shown_at_their_value`, and those of the module.
