# stall-8: initials on only some lines hide a token after a `<` (partly open)

**Found by** a tester of the wallet (a model). The fix of copy-3 left it.

**How it showed.** A token with `AB>` on every other line got status 1 after "Thanks <3", and inside `<cashu:...>`. Nothing was lost.

**Cause.** Any `<` was taken to open a bracket, and in one `AB>` may be the token's last line.

**Fix.** Only a `<` before a letter or a line's end opens one.

**It is open.** Inside a real bracket the two readings differ only in what follows. A token has no checksum, so trying both was what caused line-3. Looking ahead for another `>` was not built.

**Cost.** By reading, a token in a bracket that opens with a space can have a short last line of capitals cut as initials.

**Test.** `a_sign_that_opens_no_bracket_hides_no_token`. Expected to fail: `a_token_in_brackets_is_found_though_only_some_of_its_lines_have_initials`.
