# again-1: every poll of an operator's command carried all payouts

- **Found by** a tester who ran the finders' scripts again (a model). That of [treasury-5](treasury-5-ledger-past-the-largest-message.md) showed once, on a busy machine. Release 0.3.0 has it too.
- **How it showed.** With 10,000 payouts owed and an operator's line of 20 Mbit/s, `status` said that no payment could clear, `freeze` failed, and `recover` called three running sequencers silent. Nothing was lost.
- **Cause.** A command asks every node several times a second, and drops answers that take over 2 s. Each sequencer's answer held the whole ledger, with up to 176 bytes for each owed or doubtful payout.
- **First fix.** A sequencer's status had only the sums of those lists. That left `recover`, whose plan compared the lists of every log and store.
- **Fix.** The ledger has no list: [payouts are filed in the stores](../payouts-on-file.md). The separate sums are deleted. Only a ledger of an earlier release still carries its list, until the first leader after the upgrade has filed it.
- **Cost.** None on a payment's path.
- **Tests.** `a_status_does_not_grow_with_the_payouts_that_are_owed` and `what_recover_polls_does_not_grow_with_the_payouts_that_are_owed`.
