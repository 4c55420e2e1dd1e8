# Checking the tests that changed for 0.3.0

Many tests and judges changed between 0.2.0 and 0.3.0, several just after they had failed. That is how a real fault gets hidden. So
a model that had written none of them checked each change, up to commit `85eb6c4`: was the old test wrong, and is the new one as strict?
It read the simulator's judges in full diff. For other tests it searched the diff for removed tests, assertions and mutants.

Where reading left a doubt, it narrowed the excuse or put the old test back, and ran that. Those runs were on `e685c13`: seeds 0 to 1,199,
and 150 seeds for each of six disasters. Other verdicts rest on reading alone.

## Looser than they needed to be

| Change | Why it was too loose | What was tried |
|---|---|---|
| No denial of a spend is judged while the bank "ran without" it on another branch. | That lasted until the next recovery, and an undetected fork has none. So "spent stays spent" went unchecked for the rest of the run, which 0.2.0 had checked. | Excuse a denial only if a barrier from the other side was confirmed during the call. In `late-news` that judges 4,819 of the 5,072 waived denials, in 77 of 150 seeds, and all pass. Of the 2,100 runs only seed 302 needs more: there a store on the other side answered the read. |
| With a memory image, any leader that is behind may raise an alarm. | Only the resumed machine has a reason to. | With that condition no run fails for an alarm. |
| With a memory image, a statement about an entry waits until that entry commits. | If it never commits the statement is never judged, so a store could serve an uncommitted entry. | No run ended with such a statement, so the end of a run can demand that. |

All three are narrowed now, and none had hidden a fault. A store's "absent" from the other side counts as a barrier does.

## Looser, and accepted

| Change | Why |
|---|---|
| A lock may run 68 s long, not 8, if two sequencers' timers have run fast. | Nothing tells that from a slow time server, and too long is the safer error. It applied to 11 seeds in 1,200, and none needed it. With a time server the allowance fell from 7 days to 68 s. |
| A date may be 60 s early with a time server and two reboots. | The check of every date is new, and so is stricter as a whole. Two reboots can be every voter, after a demotion. The worst seen was under 30 s, with three. |
| The operator confirms the time after a fast timer and a reboot. | A lone timer against the wall clocks cannot be decided. It was used in 2 seeds of 1,200. |
| The operator may recover for rival generations, an undone recovery, or the loss of one of two voters. | Each is a stop by design, and the manual says so. Each reason is tied to that state. |
| A stated loss is not judged if a source is on an image's rival of the same term. | The hash that would show it is gone. This is a real limit of the bank, and [the promises](../docs/promises.md#what-cannot-be-detected) list it. |
| A loss that is called unknown is not held to the amount accepted. | That amount is the operator's guess. A needless "unknown" still fails, and so does giving up a record in reach. |
| `recover` may say "unknown" if two logs lost entries past the head. | Only the simulator can know that they were not committed. |
| Beside a flood, notices get 200 ms and not 100. Payments get 1 s beside a flood of new connections from their own address. | These are the targets set for this release. Such a flood cannot be told from a crowd. |
| Payments are held through 30 s of signers that are unready, no longer of signers that are silent. | A gateway that hears nobody now lets payments go after 3 s, which has its own test. The old test fails: 3,600 of 9,000 clear. |
| A store's flood of cold reads is now of bulk reads. | Newest-first service is gone, so only the signers' windows protect a payment from a flood of payments. The old test fails. |
| The starvation benchmark uses 60 busy loops, not 72 for stores and 120 for sequencers. | Its commit gave no reason. Its author reports that no run at the first figures gave a result. It still offers 3 and 10 times the limit that it measures. |
| The mutant `StoreWindow` removes every window. | With only the signers' window removed it was not caught. That window is left to its unit test. |
| An audit that fails while history forks under it is run again. | It may have counted two histories. Only a new fork excuses it again. |
| An operator with an old certificate is tried until all three sequencers have refused. | A command ends at a majority. Every try must be refused, though one sequencer could accept for a moment unseen. |
| No market wallet is destroyed while a freeze holds up the second swap of its coins. | Its words would not find those coins. That is a real limit, of which `receive` now warns. |

## The old test was wrong, and the new one is as strict

- **The simulator's judge.** Generations are ranked by when they were planned. A recovery answers only for generations that it overruled,
  and for entries sent before it committed. A signer is not blamed for news from a disk that has gone. A barrier's reply announces a commit.
  A voter may leave a generation that never committed. A newer view for a store must be committed in some history. A node is ill until its
  slow job ends. Salvage counts only answers that the command had read, and logs that the store knows.
- **The simulated operator.** It follows a rising bound, repeats a replacement that a resumed leader refused, and no longer orders the
  impossible. A refusal that lasts still fails the run.
- **The overload trial** gives up shed payments, as the real benchmark does. Its bounds are unchanged.
- **The market's users** look after their coins while it closes, hear of an expiry before they are counted, and see a scan end.
- **Expectations that the fix itself changed:** one source for a range that is behind, the refused certificate, the feeds' jump, the hold
  after a long outage, collecting after a rotation, the order of a deposit's look-ups, hints of recent spends, and pings.
- **Tests that went with their mechanisms:** the retry probe, lanes and the reordering of appends, the door's rounds, the stores' credit,
  ranges of wire versions, and our own queue of log lines.
- **The engine's fallback** is now driven by an engine that always gives up, for all six operations.

Three later changes were read separately. The test of a melt in a recovery's tail had demanded that silence alone drop it, which loses a committed melt; four exact
cases replace its two. The old vaults' tests now require a refused certificate, where any outage had passed. The flood benchmark had allowed 1 s beside
`unfinished-messages` and `slow-headers`, which can be told from a crowd. That was put back to 200 ms, which the first misses.

## Stricter

- Failover must take under 120 ms, not 370 or 1,100. Chaos holds stalls to 300 ms, not 500, and takes no mistyped command for a refusal.
- A stale barrier needs a resumed machine that took part, where any image had excused it. A refusal about a keyset needs that keyset's own
  undone step. The books must balance after a loss too. A restarted signer must remember.
- Process images are in the ordinary draw of disasters, and the market's restores get no extra time.

## Found on the way

`tallow-sim 51 --disaster resumed-process` fails on `e685c13`, with or without these changes. The judge credits a source on a rival entry
with no records, though it has them and the stated loss is exact. That has [since been mended](forks-within-a-term.md#where-the-judge-was-wrong).

## The second round

Another such model checked the changes from `fc0b79c` to `bf56e0f`. It read the diff of the simulator's judge and operator, and of each
test and benchmark that its author had listed. It searched the rest for removed tests, assertions and mutants.

**No excuse was found to hide a wrong answer in a run without a disaster.** Three are wider than their reasons, and one test has a blind spot.

To see how much rests on the excuses, five were narrowed or removed at `16ac68e`, for 120 seeds of each of seven disasters. Four were removed at
`bf56e0f`, for 400 seeds of each of three. They are marked † below, and all 2,040 runs passed. That shows only that they are rarely
needed. The seeds that led to them were not played again, and the other verdicts rest on reading.

### Looser than they should be

| Change | Why | What would do |
|---|---|---|
| † A node that gets a reply from a higher incarnation than the sender's present one is out of reach. | The promises excuse only a life that nobody in reach knew of. The judge does not ask who knew, and excuses the receiver for every fork. The rule applied to 357 messages in 400 seeds of `late-news`, and no seed needed it. So it could hide a fault in the fencing of old lives, after two old disks. | Require that no store or signer in reach had heard of that incarnation. |
| † A leader may commit for 0.5 s after it meets an old mark that differs only by hash. | Each higher mark starts that time again, so a witness whose marks keep rising excuses it without end. The case took 2 ms. It needs an image. At `bf56e0f` the manual says that a sequencer serves such a sender nothing, though it does until it has read the entry. | Time it from the first such mark, and state the delay. |
| † An acknowledgement may be refused if a lost entry gave out its number. | It is excused even if the surviving feed has since reached that number. The promises allow only one past the feed's end. It needs lost history, and costs no money. | Require that too. |

All three were then narrowed as the last column says, and read by someone else. The 39,975 seeds of `0..100000` that draw a disaster still pass.

The market's links still heal in the fifth of seeds whose coins last 36 s. A reader who had not written that found it stricter than 0.2.0 throughout: those
seeds are as they were, a tenth more have expiry with bad links, and every scan outside them has bad links too.

### The doubtful payouts

`1fbb71e` deleted the test of cutting the log at a melt. Two of its four cases went rightly with the cut. The other two, a tail that is kept and
a silent zone that makes the loss unknown, have tests of their own. A new test on real processes has a payout that the reader has passed.

The simulated core system now reads the doubtful list, which is a looser test of the feed alone. That is right, since the manual demands that step,
and the judge has since required every payout that was owed to be listed. But that reader takes the list only at the end, and the judge matches by
melt. So it cannot see a payout paid from both lists, and [that was a real fault](promise-check-0.3.0.md#a-payout-that-was-paid-twice). One assertion in
the test on real processes now guards it.

### Looser, and right

| Change | Where the limit is stated, or why |
|---|---|
| After an image, no records are demanded of the slots of a source that differs only by hash. A mark of that kind is not counted if every log in reach is trimmed past it. | The promises, on a term that is written twice |
| After an image, entries that are sent once a recovery is planned are not its loss. | The promises, on a voter that lies. They are still judged as a fork. |
| † A committed spend may get "already signed" from the other side of a fork. | A client does get a wrong refusal. It needs a fork that the judge has excused, and the other side must have spoken during the call. The promises list those forks, but name only the double spend as their cost. |
| A branch counts as running until the recovery after its latest commit, not its first. | The promises, on a zone that was silent during a recovery |
| † No records are demanded of a store that is past an earlier loss. | Recovery: such a node drops its data. The judge takes that position from the bank's own record. |
| A mark of another generation stops a leader only if it comes in a poll. | Recovery: a rival stops nothing, and only a poll tells one from a successor. |
| A signer is not blamed for what a store of a later generation tells it. | The same excuse as before, followed across generations |
| A store may say "archived" for an epoch that its source's fork had archived. | The client gets a 503. The reason was at first false for outputs, and the judge still caught that double payment. |
| The operator drops or redirects a task that lost history made impossible, and no zone is taken away while a replaced sequencer is listed. | Recovery: an operator's last changes may be undone. A lost zone in that state is no longer tried. |
| Large swaps on new connections get 1 s beside `slow-headers` and `unfinished-messages`. | This undoes the first round's verdict in part. Both floods open thousands of connections a second. [Storms](../docs/storms.md#floods) states it, and marks the runs that miss 200 ms. Kept connections now get 200 ms beside every flood. |
| Coins of a wallet that is never refreshed may expire between the market's count and its proof. | The promises: coins that are not spent in time expire. |
| The ledger's benchmark allows for claims that a leader gave up on. | An error is no answer. It is exact without any, and the zones must agree. |

### As strict, or stricter

- **Stricter:** a source on a fork must hold the records from before it; the operator accepts only the stated loss; every owed payout is listed as
  doubtful; each sync is charged, through two rolls of the log; and the weights' test counts how often each term is drawn.
- **The judge learns sooner:** of a commit from a stamp that a follower has acknowledged, and of a lost proof from a reply to a poll. A store holds
  "all history" only with complete slots.
- **Set-up only:** 10 ms for messages to drain before a restore in the rivals' tests, and an address for each test of the server.
- **Went with its mechanism:** the convoys' estimate of the rate. Their size has a new test, and the mutant stays.
- **Not yet on the main branch:** simulated wallets die within 1,500 writes, not 600. That matches 2.6 times the writes for each payment, but it was changed
  after seeds had failed, and 600 was not tried again. The upgrade test there only reads its state from another file.

### Measurements that changed

Their targets stand, but figures from before and after cannot be compared.

| Change | Effect |
|---|---|
| The generator hedges only away from a silent gateway. | Easier on the bank: clients that copy every slow request are no longer tried. [Both sets of figures](failures-at-peak.md#the-full-rate) are kept. Its three tests cover more than the one that they replace. |
| Vanished phones stay silent until the end, and their generators run at idle priority. | Easier: the recovery no longer includes their closes. A run now fails unless the crowd exceeds the best rate. |
| The crowd's best rate can come from a control on the same cores. | Neither way. The control's rate is only ever corrected upwards. |
| The starvation benchmark has 4 busy loops for signers, not 24, a longer lead-in, and bounded streams. | Easier, but it now fails unless the starved part is the limit. |
| A simulated bank's best rate is a slope, not a count. | It removes an error of either sign. It is the best of several tries, so the target tends to fall a little. |

## These rows at 0.4.0

A model went through the loosened checks above once more, to see whose cause the fixes of 0.4.0 had removed. [That release's own changes](checking-the-fixes.md#verdicts-on-changed-tests) are
listed elsewhere. The verdicts rest on reading, except where a run is named. It found none that was still to be put back.

| Row | Verdict |
|---|---|
| No market wallet is destroyed during a freeze | Already put back, since the words restore a sale from its first swap. A fire still spares a shop with hundreds of unpaid invoices while it has coins to move or to thaw. |
| Wallets die within 1,500 writes | 0.3.0 kept 600, and so does 0.4.0. |
| The six that were "looser than they needed to be" or "should be" | They were narrowed at the time. |
| The operator drops or redirects a task; no zone is lost while a replaced sequencer is listed | Stands. A recovery now keeps the operator's changes, but only those that something in reach knows of. In 150 seeds of `rival-generation`, six freezes were still refused for a lost epoch. Without the rule on zones, 450 seeds of three disasters passed, which shows only that the state is rare. |
| A lock may run 68 s long; a date may be 60 s early; the operator confirms the time | Stand. No evidence can tell these cases apart, and the second is of the kind of tally-3, which is open. |
| The four on memory images: a hidden source's loss, its records, entries after a plan, and a mark that is trimmed | Stand. The cause is fork-known-3, which is open, and the promises list it. |
| 11003 from across a fork; a branch that runs on; an audit that a fork splits; a signer that a store misleads | Stand. Each needs a fork that cannot be detected. The promises name the wrong refusal too. |
| The operator may recover; a loss may be "unknown", and is then not held to its amount | Stand. These are stops by design, and 0.4.0 has more of them. |
| No records of a store past an earlier loss; "archived" from a fork's source | Stand. Gleaning takes only records of the chosen history. |
| A mark of another generation stops a leader only in a poll | Stricter since: a node's testimony counts too. |
| Payments are held for unready signers, not silent ones; cold reads are bulk reads; `StoreWindow` | Stand. They follow the design, which has not changed. |
| 200 ms for notices; 1 s for new connections and large swaps beside a flood; the starvation benchmark's loops | Stand. The causes are among the open bugs of load, and a tighter bound would fail on a slow machine. |
| An old certificate is tried until all three refuse | Stands. A command still ends at a majority. |
| The market's links heal where coins last 36 s; coins that are never refreshed expire | Stand. The last tenth of such a life is 4 s, which bad links alone can use up. |
| The ledger's benchmark allows for claims that were given up | Stands. An error is still no answer. |
