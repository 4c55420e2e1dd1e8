# line-3: a quoter's initials got into a token

**Found by** a developer (a model), who tried to break the fix of [clients-7](clients-7-words-beside-a-token.md).

**How it showed.** A sound token on two lines that began with `AB>` gave "a coin is forged or damaged". One that was quoted twice, as `> AB>`, gave "damaged or cut short". Both are status 1.

**Cause.** Initials were taken out only if the text failed to decode with them in, and only at the start of a line. A token has no checksum, so letters in its last field decode.
Our first guess was that most tokens were hit. But an earlier break spoils the structure, so only those of two lines were.

**Fix.** One pass. The quote marks that a line shares with its neighbour are taken out, at any depth. A token's short last line before a `>` shares none.

**Cost.** None.

**Test.** `a_quoters_initials_never_become_part_of_a_token`, and `a_short_last_line_before_a_bracket_is_no_initials` for the opposite mistake.
