# invoice-1: the words wrote the same invoice in other text

**Found by** a tester of the commands (a model), on real processes. No release has it.

**How it showed.** `invoice --order` from the words printed other text in a later epoch, under the same id. The manual promised "the same result".

**Why the text cannot be the same.** An invoice names a keyset, and every released payer refuses one whose keyset it does not know. Writing an invoice tells the bank nothing, so the words cannot learn
when the first was written. Text that is the same at all times would therefore need a keyset that is listed for ever, and none is. A new version of invoice without a keyset could not be paid
by 0.4.0, and would still hold the URL, which is no part of the words.

**Fix.** The manual now says what holds: the id, amount and keys are the same, and keyset and URL are today's. A payer gives one token for both texts, and only one token pays either.

**Test.** `an_invoice_that_the_words_write_again_in_a_later_keyset_is_the_same_sale`. It passed before, since the code did not change.
