# stall-8: initials on only some lines hide a token after a `<`

**Found by** a tester of the wallet (a model). The fix of copy-3 left it.

**How it showed.** A token with `AB>` on every other line got status 1 after "Thanks <3", and inside `<cashu:...>`. Nothing was lost.

**Cause.** Any `<` was taken to open a bracket, and in one `AB>` may be the token's last line.

**Fix.** Only a `<` before a letter or a line's end opens one.

Inside a real bracket the two readings differ only in what follows. So initials there are a quote if the word goes on after them: with letters up to a `>`, or with 20 or more that fill the line.

**Weighed.** A token has no checksum, so trying both readings was what caused line-3. To look for any later `>` would take the next quoted line, or an arrow, for the bracket's end.

**Cost.** By reading, a token in a bracket that opens with a space can have a short last line of capitals cut as initials. So can one whose bracket is followed by nothing but a word of 20 letters. A line that is shorter than that, and
is not the last, still needs a neighbour with the same initials. So does a last line that is only `-`, since `AB> ->` is also a bracket and an arrow.

**Test.** `a_sign_that_opens_no_bracket_hides_no_token`, and `a_token_in_brackets_is_found_though_only_some_of_its_lines_have_initials`.
