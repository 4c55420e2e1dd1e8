# Leading where the archive works

## The problem

Only the leader writes the archive. A fault between its machine and the bucket [stopped the archive](bugs/field-11-a-leader-that-cannot-archive-kept-the-lead.md) for as long as it led.
But if the bucket is down for all, a change of leader gains nothing, and each one delays payments.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who writes in the leader's place? | A follower, while the leader stays. A new leader. | A new leader. Under `at_risk` the commit position waits for the writer, and two writers would meet at every object. |
| Which one? | The follower that is furthest along, as 0.6.0 did under `at_risk`. One whose last look worked. One that has just tried. | The last. The first moves the lead every 3 s through any outage. A look is up to 10 s old, and passes on a bucket that is full or read-only. |
| What is a trial? | A real object, to be deleted again. The probe, which tries to create a name that is taken. | The probe, after a read of the log's end. It leaves nothing behind, and a small object would prove little about a large one. |
| And if trials pass while writes fail, as under a quota? | Never offer again until somebody has written. Rest for a time that doubles. | Both end the rest. With the first alone, the last leader could keep the lead for ever once the quota is lifted, if its own way is cut. |
| When does the leader take an offer? | At once. Once it has stood for 1.5 s. | The second. When an outage ends for all, a follower's trial may come before the leader's own retry, which is each second. |

## Figures

These are from the sequencers' simulated rig, in `archive_relief.rs`.

| Fault | Changes of leader |
|---|---|
| Two of three sequencers are cut off from the bucket | One, within 6 s, and none in the next minute |
| The bucket is down or full for 20 s | None, also at its end |
| Every write fails and every trial passes | Two in the first 30 s, and at most 15 in ten minutes. The rest grows to 16 minutes. |
| The leader's call hangs | One, after 10 s of silence |
