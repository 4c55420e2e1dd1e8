# exec-1: a node could abort as it switched programs

**Found by** one failure of `an_upgrade_under_load_loses_nothing_and_outlasts_a_restart_on_the_old_program`, on a busy machine. Release 0.5.0 has the same code.

**How it showed.** A sequencer logged "running the new program", and then panicked with "failed to spawn thread: Resource temporarily unavailable".

**Cause.** While one thread is in `execve`, Linux answers the others' requests for a thread with `EAGAIN`. The sequencer's thread wanted one just then, and panicked.
A panic aborts a node, and the abort came before the switch had ended that thread. The message suggests a limit on threads, but the machine was far below it.

**Fix.** The switch holds a lock that the panic handler takes first. So a panic during a switch waits, and ends with the old program. If the switch fails, it aborts as before.
Retrying at each place that starts a thread would miss those in libraries.

**Cost.** None.

**Test.** `a_thread_that_cannot_start_during_a_switch_does_not_end_the_process` switches 200 times beside a thread that starts others. Without the fix it died of `SIGABRT` in 0.3 s.
