# stall-5: a restored shop did not find the outputs of an old invoice

**Found by** a tester of the wallet (a model).

**How it showed.** A shop wrote a locked invoice and used 20,500 more counters. Restored from its words it took one token, and a backup then took a second.

**Cause.** Only the latest 20,000 counters were searched, and "not found" was taken for "names none".

**Fix.** All of the keyset's counters are searched, the latest first. That is safe since only an invoice with the wallet's own signature or file gets so far. One that names no outputs would always cost the whole search, so in place of a random digest it has one that the seed derives from its nonce. Nobody else can tell the two apart.

**Cost.** A recalled invoice with random outputs, or a very old one, costs as much arithmetic as the scan of its keyset did, for each token. During a scan the search still ends 20,000 past the last counter found, so a stale token for a later invoice is as in [copy-9](copy-9-random-outputs-that-the-words-miss.md).

**Test.** The search is bounded again, but the token is now refused if it finds nothing. `an_old_invoice_whose_outputs_the_words_do_not_find_is_left_to_the_folder_that_has_them` guards that.
