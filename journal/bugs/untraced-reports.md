# Reports that were never traced: kb-32, kb-41, kc-3, kc-21, lost-1 and lost-2

[The first test of 0.6.0](../first-test-of-0.6.md#unfinished) has all that is known of each. They are seeds of commits whose logic has since changed, a shop's balance that was once too high, and two reports that were lost.

**No sure test,** since none can be reproduced.
