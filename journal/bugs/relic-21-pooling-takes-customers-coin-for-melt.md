# relic-21: Pooling takes a customer's coin for a melt whose payout is in no list, and the bank answers `PAID`

**Found by** a tester of recovery (a model). It was part of kb-23.

**How it showed.** Of a rival history, only the store of a middle range was pooled. A third of its melted coins became spent, and their retries got `PAID`, but their payouts were in neither list.

**Cause.** A payout is filed only in the first and last ranges. A retry has the whole quote, but filed nothing.

**Fix.** In a recovered bank, no answer calls a quote paid until one of its [tabs](../tabs.md) is found. If there is none, the melt's retry first files the payout as doubtful. Questions about the quote did so too, which caused stitch-4.

**Cost.** One more read for such an answer.

**Tests.** `a_melt_whose_payout_is_lost_is_filed_once_by_its_retry`, and `whatever_is_lost_of_a_melt_its_retry_brings_back_its_coins_its_change_and_one_payout`, which tries every set of lost slots.
