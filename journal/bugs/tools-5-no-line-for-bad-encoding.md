# tools-5: `check` named no line for a byte that is not UTF-8

**Found by** a tester of the operator's tools (a model), who saved `# München` as Latin-1. The error named only the file.

**Cause.** The file was decoded before the checker that counts lines saw it.

**Fix.** The first bad byte is a mistake like any other, with its line and the advice to save the file as UTF-8. It costs nothing.

**Test.** `a_byte_that_is_not_utf_8_is_named_by_its_line`, in `crates/server/setup/tests/plan.rs`.
