# copy-3: a token is not read if only some of its lines have a quoter's initials

**Found by** a tester of the wallet (a model). The fix of [line-3](line-3-initials-get-into-a-token.md) made it, in 7f0d89c7.

**How it showed.** Two kinds of text got status 1 and "damaged or cut short". Nothing was lost, and both are read if every line has the quote.

1. A mailer quoted each line with `AB> `, and then broke the lines that this had made too long, so every other line had the quote. Tokens and invoices failed at widths of 64, 72 and 76.
2. A quoted token of two lines was selected from its first letter, so only the second had the quote. If that line has 10 or 30 letters the message is line-3's, "a coin is forged or damaged", as it was before that fix.

**Cause.** `without_initials` takes out only what a line shares with its neighbour. The earlier second try, which took initials from any line after a failure to decode, is gone.

**Fix.** A neighbour was needed only to tell a quote from a token's short last line before a closing bracket. So it is now asked only where a `<` is open, or where nothing follows the `>`. Any other initials are a quote.
It is still one pass, so no letters can get into a field that decodes.

**Cost.** A token whose last line has up to three capitals, then a `>` that closes no bracket, and then more words, is now read as damaged.

**Test.** `a_token_is_found_though_only_some_of_its_lines_have_initials`, which has both kinds. Invoices go through the same function.
