# tomb-5: a pause of four seconds ended a pooling

**Found by** a tester of the stores (a model).

**How it showed.** `recover` was paused for 4 s while a source pooled. It then called three running sequencers silent, and left the bank fenced.

**Cause.** Answers lapse after 2 s, and the first plan that lacked them was a final error.

**Fix.** Under the fence, the command goes on asking for 25 s before it gives up.

**Cost.** That refusal comes 25 s later.

**Test.** `a_pooling_outlasts_a_pause_of_the_command`.
