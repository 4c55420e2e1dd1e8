# field-20: a signer cannot start if its keys command leaves an agent running

**Found by** a tester of the manual and the bindings, a model, on real processes of 0.7.0.

**How it showed.** After 30 s the signer said that the command had not ended. It had, but its agent kept the pipe open.

**Cause.** `await_output` waits for the end of the pipe as well as for the exit.

**Fix.** The signer reads the pipe without blocking while the command runs, and once more when it has exited with 0. That is all of its output. A command must therefore print the keys before it exits.

**Test.** `a_command_may_leave_an_agent_running`, which failed before.
