# screen-42, screen-43: the status page showed empty books and old reports as current

**Fixed.** Found by a tester, a model, in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| A bank whose nodes had all lost their folders showed "Outstanding 0.00". | Without a leader, the report has the books of the furthest sequencer that answers. | Without a leader the figure is "not known yet", and the books say that none has confirmed them. |
| The page stayed green for 10 s after the bank hung. | Its server gives the last report while it waits for the next. | A report that has not changed for 4 s shows its age, and is not green. |
| With the active keyset frozen, each zone said in green that the others had all that a payment needs. | That line went by the zones' nodes alone. | It now says that no payment could clear. |

**Test.** `the_page_calls_no_zone_sound_in_a_stopped_bank_and_shows_no_old_or_leaderless_report_as_current`. It uses a real freeze, and feeds the page the old and leaderless report.
