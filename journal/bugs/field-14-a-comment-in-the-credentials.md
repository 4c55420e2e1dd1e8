# field-14: a comment after an access key was refused, with no cause

- **Found by** a tester of the archive's set-up (a model).
- **How it showed.** `export AWS_SECRET_ACCESS_KEY=… # rotated in January` was refused by a message whose every condition the file met.
- **Cause.** One message served for every flaw, and a space in a value was one of those.
- **Fix.** A `#` after a space begins a comment, as in a shell, and a carriage return ends a line. Each refusal names the line and the flaw, and never the value.
- **Cost.** A value that begins with `#` needs quotes.
- **Tests.** `a_secret_is_read_as_a_shell_would_or_refused`, `a_refusal_names_the_line_and_the_flaw_but_not_the_secret`.
