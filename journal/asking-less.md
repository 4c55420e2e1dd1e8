# Asking less of a sequencer that is behind

## The problem

We counted each sequencer's bytes by kind of message, in the two simulated trials where sequencers are the limit. With a zone down, the follower was the busiest node, and two fifths of its time went on messages that carry no payment.
Most of those are sent because an answer is late, so they grew as it fell behind.

| Messages | Share of a sequencer's time | Now |
|---|--:|---|
| Each store's heartbeat, every 20 ms | 17% | Every quarter of the store's patience, up to 80 ms |
| Signers' polls and stores' probes | 12% | A signer no longer polls after 100 ms of waiting, since a new leader answers its last poll again. Stores probe calmly beside a crowded leader, and seldom where an answer is overdue. |
| Barriers, eight for each commit | 4% | Two, once commits have met a queue |
| The headers of messages with two or three claims | 19% of the leader's, near peak | Claims gather for a third of the time that the oldest has queued, up to 20 ms. |
| The feed of the lost zone's store | A quarter of the new leader's | It had been "stopped" already, but still joined the other stores' passes. |

## What each step gained

Each row includes those above it. A change redraws the seeds, so small differences mean nothing.

| | `crawling-sequencers`: misses; median best with a zone down; worst share | `failed-zone-near-peak`: misses; median and longest wait, ms |
|---|---|---|
| Before | 9 of 18; 275; 9% | 8 of 24; 483, 660 |
| Stores' heartbeats, a first cut of the polls, and no trust after a queue | 8 of 18; 306; 65% | 1 of 24; 436, 588 |
| [Measured floors](timing-syncs.md), and fewer barriers | 11 of 18; 310; 86% | |
| No poll after 100 ms, and calm probes | 4 of 18; 313; 87% | 2 of 24; 386, 542 |
| Polls and probes that go unanswered thin out | | 5 of 36; 390, 594 |
| Claims gather | 5 of 18; 306; 82% | 0 of 36; 330, 500 |
| Verdicts leave before a turn's appends | 8 of 36; 315; 78% | 3 of 60; 338, 547 |
| The silent store is not fed | 7 of 36; 320; 78% | 4 of 300; 310, 699 |

Verdicts first gained nothing that we could see, and stayed because it is less code.

As followers got quicker, a leader at half load looked slow beside them, and handed over in 3 seeds of 18. Adding a follower's own stalls to the limit did not help, since it had none. A leader receives each claim and sends it twice,
so the limit now allows it three of a follower's long turns. None of the next 78 seeds handed over.
