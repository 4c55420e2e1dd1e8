# clients-7: ordinary words count as a second token

**Found by** a tester of the clients (a model).

**How it showed.** A signature that begins "cashu / Bob" gave "this holds 2 tokens", and quoting by `<br>`, `|` or JSON gave "damaged". Each is status
1, and nothing is misread.

**Cause.** White space is deleted before the search, and the list of fillers is fixed.

**Fix.** The search remembers where it joined the text. Beside a whole token or invoice, a damaged one counts only if its prefix stood as one word, and it is not the start of the whole one. The list of
fillers has those of HTML, JSON and quoted-printable. For initials before `>`, see [line-3](line-3-initials-get-into-a-token.md).

**Cost.** A second token that is damaged, and is also wrapped within its first six letters, is passed over.

**Test.** `neither_ordinary_words_nor_other_quoting_hide_a_token`, `an_invoice_is_found_however_it_is_forwarded`.
