# operator-7: restored sequencers turn away running nodes that joined after the backup

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** Three machines were restored to before a store and a signer were added. Those kept calling, were refused, and 20 coins cleared again.
  Once a restored bank was [held](../vouching.md), it took a wrong `--disks-are-current` too, from a folder that did not name them.
- **Cause.** A sequencer admitted stores and signers only by its own log's list, so their marks never reached it.
- **Fix.** Its driver also admits a store or signer whose id the log has not handed out, or has only enrolled. Of all that such a node sends, it delivers
  only what the node has seen, as a `Testimony`, which gets no answer. The bank then stops with "history lost", as it does for a member's mark.
- **Turned down.** Admitting any id above those listed, and leaving the rest to the sequencer. Release 0.1.0 revoked nobody, so a node that it removed would
  have got a connection. And taking the certificate alone as proof of a restore: a log that only lags by an enrolment would stop the bank.
- **Cost.** A node that starts before `apply` lists it is now ignored by sequencers, not refused, so its log does not say why it waits.
- **What is left.** The roll call cannot wait for a node that it does not know. One that is down or cut off stops the bank when it turns up, and is out of
  reach until then, so the simulator's judge still does not require that it be heard first.
- **Tests.** `restored_sequencers_hear_the_running_nodes_that_their_logs_do_not_list` and `a_node_that_is_newer_than_the_log_is_heard_only_on_what_it_has_seen`.
  The first was racy while it was marked. Its bank restarts on any free ports, and on a busy machine the old folder then reached no node.
