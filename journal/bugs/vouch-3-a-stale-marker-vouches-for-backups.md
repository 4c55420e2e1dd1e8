# vouch-3: a sequencer that was down since before the backups vouches for them

**Found by** a tester of [the hold](../vouching.md) (a model). **Open.**

**How it showed.** One machine's nodes were stopped, and the machine stayed up. The others demoted it, were backed up, and cleared ten coins. All three were
restored, and the other two rebooted. The bank started unaided, and all ten cleared again. The manual said that it stays stopped.

**Cause.** Joining counts any present sequencer that vouches, however old its marker. So does `recover`, in `Inventory::is_vouched_for`.

**Not fixed.** It was found too late to change the joining rule and simulate the change. The manual now states the case, and says to reboot every sequencer's
machine after a whole restore. The tester's idea is untried: require a voucher to be a voter in the newest membership that is reported, since here the restored
logs list it as demoted. That would hold the bank in log-6's case once the third has been down for a minute, which a test now forbids. It would not catch a
backup from before the demotion.

**Test.** `a_sequencer_that_was_down_since_before_the_backups_does_not_vouch_for_them`, an expected failure.
