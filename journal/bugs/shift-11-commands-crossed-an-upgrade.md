# shift-11, shift-12, shift-13: other commands crossed an upgrade

**Found by** a tester of the operator's tools (a model).

**How it showed.** A signer that `apply` added during an upgrade was left out, and payments stopped for 70 s (shift-11). Bundles from another folder
deleted the program that the bank ran (shift-12), as did an earlier `upgrade` that gave up (shift-13).

**Cause.** `upgrade` took no lock and read the members once. Bundles were written without regard to the last switch.

**Fix.** `upgrade` locks its folder, and proposes no switch if a node has been added since it began. Every command that writes bundles puts the bank's
program in them, from another bundle or from its own file, and refuses if it has no copy while a node runs it.

**Cost.** The bundles keep that program until the next upgrade.

**Test.** `no_other_command_changes_the_bundles_or_the_members_under_an_upgrade` and `bundles_from_another_folder_keep_the_program_that_the_bank_runs`
