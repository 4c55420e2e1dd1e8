# pocket-1, pocket-17, trail-3: a customer's text was taken for an option or for standard input

**Found by.** Testers of the clients (models).

**How it showed.** `--file=PATH` paid an order from the shop's own files, and `-` with the next customer's token. The
destination `--order` made `withdraw` drop its id.

**Cause.** No parser can tell the shop's `--file=PATH` from a customer's in the same place.

**Fix.** The argument of `receive` is required, and is the text itself unless the switch `--file` is there too. One word can
never be both. Ids and destinations may not be the command's own options. `receive FILE` and `receive -` now fail, and name
the new form.

**Test.** `a_customers_text_is_not_read_as_the_file_that_it_names`.
