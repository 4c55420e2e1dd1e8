# clients-7: ordinary words count as a second token (open)

**Found by** a tester of the clients (a model).

**How it showed.** A signature that begins "cashu / Bob" gave "this holds 2 tokens", and quoting by `<br>`, `|` or JSON gave "damaged". Each is status
1, and nothing is misread.

**Cause.** White space is deleted before the search, and the list of fillers is fixed.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Expected to fail: `neither_ordinary_words_nor_other_quoting_hide_a_token`.
