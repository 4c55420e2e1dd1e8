# field-20: a signer cannot start if its keys command leaves an agent running

**Found by** a tester of the manual and the bindings, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** After 30 s the signer said that the command had not ended. It had, but its agent kept the pipe open.

**Cause.** `await_output` waits for the end of the pipe as well as for the exit.

**A likely fix.** Once the command has exited with 0, take what is in the pipe.

**Test.** `a_command_may_leave_an_agent_running` is expected to fail.
