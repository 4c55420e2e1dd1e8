# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what we got wrong. Entries tell what
was true when they were written; the [manual](../docs/README.md) describes today's product. "The design" is the plan that we started
from, which lives on as the [architecture](../docs/architecture.md). Older entries use some words that the code has since dropped, and [the glossary](../docs/glossary.md#in-the-code) translates them.

The first sections cover the basic design, by subject. The later ones follow the releases, up to [0.8.0](#towards-080).
Each bug has [a file of its own](bugs), and the designs that lost are in [experiments](../experiments/README.md).

## What to build

- [The main job, the number and the target](main-job-and-target.md)
- [How others recover a spend whose reply was lost](prior-art-on-recovery.md)
- [One ordered log, against a consensus group for each shard](one-log.md)
- [Fifteen rules that the first draft missed](fifteen-missed-rules.md)
- [The baseline](baseline.md)

## Signing

- [The signature scheme and the protocol](signature-scheme.md)
- [The batch signer](batch-signer.md)
- [Reviewing the batch signer](batch-signer-review.md)
- [One signing engine for every processor](faster-signing.md)
- [What a coin costs behind the gateway](cost-of-a-coin.md)
- [The signer: rules in one place, failures in another](signer-tasks.md)
- [Locked coins](locks.md)
- [Deposits and payouts](deposits-and-payouts.md)
- [The deposit feed, and what a core system is told](deposit-feed.md)
- [Mending deposits, and cancelling them](mending-deposits.md)

## The log

- [Which Raft library](raft-library.md)
- [The sequencer's log files](log-files.md)
- [Rejoining, the marker and the operator's vouch](rejoin-and-marker.md)
- [Noticing that disks have gone back in time](old-disks.md)
- [Bringing a stopped bank back](recovery.md)
- [Generations that know nothing of each other](rival-generations.md)
- [A loss opens no keyset](no-new-keyset-at-a-loss.md)
- [What a fork within one term leaves behind](forks-within-a-term.md)
- [A window for replication](replication-window.md)
- [Failover timing](failover-timing.md)
- [Cheap elections, and leaving a slow leader](cheap-elections.md)
- [A bank that is restored whole](restored-whole.md)
- [Log time](log-time.md)
- [Measuring time by uptime](measured-time.md)
- [When an operator's command is stale](stale-proposals.md)
- [Trimming the log, and which snapshot to send](log-trimming.md)
- [Replacing a voter](replacing-a-voter.md)
- [Demoting a silent voter](demoting-a-voter.md)
- [Failures at 50,000 payments a second](failures-at-peak.md)
- [The ledger's own ceiling](ledger-ceiling.md)

## Stores

- [The store: sorted runs of our own](store.md)
- [Two stuck stores, and three costs that grew too fast](merge-slivers.md)
- [Filters: 16-bit blocked Bloom, given up by need](filters.md)
- [Tombstones: 96 bits, no epoch, three runs deep](tombstones.md)
- [A bounded queue that still took the bank down](cold-reads.md)
- [Serving reads under overload](serving-reads.md)
- [The locator: status that does not search every epoch](locator.md)
- [One cure for a store that is new, old, empty or damaged](rebuilding-a-store.md)
- [Moving ranges, and procedures that keep no state](range-moves.md)
- [Recounting a bank that does not stop](audit-and-digests.md)

## Clients and gateways

- [Admission](admission.md)
- [One client](one-client.md)
- [A crowd of new connections](crowd.md)
- [Telling subscribers of a spend](subscriptions.md)
- [A witness stored once](shared-witnesses.md)
- [Alarms that clear, and a log that cannot block](alarms-and-logs.md)
- [Flow control](flow-control.md)
- [Dispatch and failover](dispatch-and-failover.md)
- [One window, and one rule for late](windows-and-lateness.md)
- [Where a starved bank lost its work](starved-parts.md)
- [What HTTP costs](http-cost.md)
- [Settling a payment](settling-a-payment.md)
- [A market whose users lose their wallets and cheat](market.md)
- [Counters that payees have seen](leaked-counters.md)
- [Invoices that nobody pays, and invoices that repeat](invoices-and-restore.md)
- [A wallet that has been rolled back](old-wallet-copies.md)
- [A wallet at a slow bank](slow-bank.md)
- [Which clock a wallet goes by](wallet-time.md)
- [Can one list of keysets serve three wallets?](stock-wallets-and-rotation.md)
- [A load generator that is not the bottleneck](load-generator.md)

## Running, checking and measuring

- [Checking the bank from the outside](chaos.md)
- [Checking the tests that changed for 0.3.0](changed-tests.md)
- [Holding each known fault against 0.2.0](faults-of-0.2.0.md)
- [Checking the promises of 0.3.0](promise-check-0.3.0.md)
- [Rollbacks, recoveries and upgrades on real processes](rollback-scenarios.md)
- [Where one machine's time goes](one-machine-speed.md)
- [The runtime and the transport](runtime-and-transport.md)
- [Scaling out](scaling-out.md)
- [Where the slowest 1% wait](tail.md)
- [Setting up and changing a bank](setting-up.md)
- [Green only if a payment could clear](green-status.md)
- [One wire version](wire-versions.md)
- [Running the systemd unit](systemd-unit.md)
- [A bank is created once](created-once.md)
- [Old vaults and old bundles](old-vaults.md)
- [The simulator: what it checks, and what it found](simulator.md)
- [Judging a bank that may lose history](judging-disasters.md)
- [Giving simulated work a cost](capacity-model.md)
- [The soak](soak.md)

## Fixing the bugs of 0.3.0

- [A file for each bug](bugs), fixed or open
- [Tests that are expected to fail](expected-failures.md)
- [A bank that nothing vouches for does not clear](vouching.md)
- [Whom a recovery hears, and which history it keeps](whom-a-recovery-hears.md)
- [The operator's changes in a lost history](changes-in-a-lost-history.md)
- [One deadline for a wallet's command](one-deadline.md)
- [Marks: a sale says which invoice it collects](marks.md)
- [What a recovery's source takes from other nodes](gleaning.md)
- [An invoice is paid once, whichever copy is asked](paid-once.md)
- [The bank records each sale](recorded-sales.md)
- [The bank records each payment](recorded-payments.md)
- [What proves that nothing is lost](what-proves-nothing-lost.md)
- [The finders' scripts, run again](the-finders-scripts.md)
- What became of the leads about [sequencers](leads-sequencers.md), [vouching](leads-vouching.md), [recovery](leads-recovery.md), [the treasury](leads-treasury.md), [wallets](leads-wallet.md) and [overload](leads-overload.md)
- [Checking the fixes, and the tests that changed for 0.4.0](checking-the-fixes.md)
- [Where the documents of 0.3.0 disagreed](contradictions.md)

## Towards 0.5.0

- [Pooled recovery](pooling.md), [displaced records](displaced-records.md), and [the keysets of rival histories](keysets-of-rival-histories.md)
- [The archive](archive.md), and [limiting what is at risk](at-risk.md)
- [Payouts on file](payouts-on-file.md), [their tabs](tabs.md), [torn spends](torn-spends.md), [rejected payouts](rejected-payouts.md) and [change for melts](change-for-melts.md)
- [Sales that expire](sales-that-expire.md)
- The wallet's [core](wallet-core.md), its [commands](wallet-commands.md), and [importing old folders](importing-wallets.md)
- [The merchant server](merchant-server.md), and [the wallet's core under it](wallet-core-for-a-server.md)
- [Elections at a distance](elections-at-a-distance.md), and [one round trip between regions](deputies.md)
- [Signers say how much they can take](rooms.md), and [lossy links](lossy-links.md)
- [Our own HTTP connections](own-http.md), and [unequal gateways](unequal-gateways.md)
- [Batches, status queries and real traffic](real-traffic.md), and [checking locks in batches](locks-in-batches.md)
- [A store that has run for three years](old-data.md), and [the stores before that](stores-measured-in-0.4.md)
- [Catching up](catching-up.md), [audits from summaries](audit-summaries.md), and [restoring quickly](restoring-quickly.md)
- [Cheaper stores](cheaper-stores.md), and [a real bank with a billion records](a-large-real-bank.md)
- [A field of doubles](floating-point-field.md), and [one combination for coins, locks and the audit](shared-doublings.md)
- What [signers](signer-speed.md), [gateways](cold-memory.md) and [the merchant](merchant-speed.md) can gain outside the curve
- [Timing syncs](timing-syncs.md), [asking less of busy sequencers](asking-less.md), and [the leader's beat](leaders-beat.md)
- [Powers apart](powers.md), [terms, limits and pauses](terms-and-limits.md), and [daily statements](statements.md)
- [An upgrade that fails no request](upgrades.md), and [outliving a theft of the keys](revoke-and-recoup.md)
- [Checking the tests that changed for 0.5](changed-tests-for-0.5.md)
- [The first outside test of pooling, the archive and orders](first-test-of-0.5.md)
- [The first outside test of the merchant, batches and `at_risk`](second-test-of-0.5.md)
- [The first outside test of limits, statements, upgrades and revocation](third-test-of-0.5.md)
- [The outside test of wallets, shops and operators together](fourth-test-of-0.5.md), and [the last searches](last-searches-of-0.5.md)
- [The rate within 50 ms](rate-within-50-ms.md), [overload on one machine](overload-on-one-machine.md), and [many machines](many-machines.md)
- [Upgrading four releases, and installing](upgrading-to-0.5.md)
- [Circles of imports, and assertions](import-circles.md)
- [The seeds that failed after 0.4.0 was frozen](lost-seeds.md)

## Towards 0.6.0

- [What the bank believes of its archive](archive-trust.md), [one archive at a time](one-archive-at-a-time.md), and [which program a node runs](which-program-a-node-runs.md)
- [The first tests of 0.6.0's fixes](first-test-of-0.6.md), [the tests that changed](changed-tests-for-0.6.md), and [what the fixes cost](cost-of-the-fixes.md)
- [The second](second-test-of-0.6.md) and [third tests of 0.6.0](third-test-of-0.6.md), with the leads that are left
- [Where the manual of 0.5.0 disagreed with itself](contradictions-in-0.5.md), and [the tests and promises that it had weakened](weakened-up-to-0.5.md)

## Towards 0.7.0

### Losses and wrong answers

- [Recovery writes a log's uncommitted claims through the new log](adopting-tails.md)
- [Repairing a spend that a loss has torn](torn-spends.md), and [one signed drift in the books](drift.md)
- [A second opinion on the length of an outage](independent-clock.md)
- [Redeeming expired coins](redemption.md)
- [Six leads on the answers of 0.6.0, and nine promises that it had weakened](leads-and-promises-of-0.6.md)
- [What those fixes cost](cost-of-the-fixes-of-0.7.md)
- Decisions that are told in a bug's file:
  [locking every quote to a key](bugs/kc-13-a-quote-alone-collects-no-money.md),
  [no refund for a lock that its payee cannot open](bugs/ledger-3-a-lock-shut-to-its-payee-alone.md),
  [bits that flip in memory](bugs/kb-29-a-bit-flips-in-a-memtable.md),
  [a write that the disk drops](bugs/kc-16-a-dropped-write.md),
  [a coin that three histories spent](bugs/quake-2-a-third-history-hides-a-displaced-spend.md), and
  [why a node that lies has no fix](bugs/kb-27-a-node-that-lies.md)

### Healing

- [Spare sequencers](spare-sequencers.md), and [stores that restore their copies](healing-stores.md)
- [Routing round a noisy machine](noisy-machines.md)

### Overload

- [Holding requests instead of refusing them](holding-not-refusing.md)
- [One failover for all clients](clients-failover.md), and the load generator as an instrument
- [Sending work to another machine's signer only if it has time](detours.md)
- [The targets for faults, noise and overload on a quiet machine](targets-on-a-quiet-machine.md), and [which rules of flow control can go](fewer-flow-rules.md)
- [The end of a retry storm](bugs/load-10-the-storm-has-stragglers.md)

### The archive

- [Why every real bank has an archive](archive-required.md), and [leading where the archive works](leading-where-the-archive-works.md)
- [Bases that upload only what is new](incremental-bases.md), and [restoring the newest keysets first](restoring-newest-first.md)

### Speed

- [The speed of 0.7.0 against 0.6.0](speed-of-0.7.md), and one gateway thread or two
- [Where the time goes on many machines](where-the-time-goes.md)
- [Clearing swaps a batch at a time](lanes.md), which lost, and deciding a spend in one function
- [Cheaper requests at the front](cheaper-requests.md): status queries in batches, threads and their sleeps, and what HTTP/2 costs
- [What a gateway and a sale cost](what-a-gateway-and-a-sale-cost.md): an extra packet in overload, each feature's time, and what did not help the merchant
- [Cheaper arithmetic](cheaper-arithmetic.md): the order of a product's steps, and telling squares without taking roots
- [What stores, sequencers and the transport cost](back-end.md), and what sets p99 near the ceiling
- [A profile-guided build](guided-build.md), and two other changes to the build
- [Waits near the ceiling](waits-near-the-ceiling.md): twenty settings of scheduling, and flushes that rest
- [What age costs a store](cost-of-age.md): reads, merges, bytes, and a zone's return
- [Fetching the allocator's next block ahead](fetching-free-blocks.md), and [a profile-guided build](guided-build.md)

### Deployment and clients

- [Running on Kubernetes](kubernetes.md), with credentials by role and keys from a KMS
- [The wallet as a library](wallet-as-a-library.md), and a restore that can pay after 0.7 MB
- [Encrypting wallets and shops at rest](bugs/kc-14-wallets-are-not-encrypted.md), and [TLS for the merchant's server](bugs/kc-14-a-teller-sees-the-coins.md)

### Checks

- [A shorter and steadier CI](a-steady-ci.md)
- [A second reading of the tests that changed](changed-tests-for-0.7.md)
- [The rewritten manual, against the promises](manual-check-0.7.md)
- [The last check of the promises, on real processes](last-check-of-0.7.md)

## Towards 0.8.0

- [What the archive believes](names-and-bad-objects.md), and [moving it](moving-the-archive.md)
- [What a loss holds back, and what ends each hold](holds-after-a-loss.md)
- [Draining a backlog](draining-a-backlog.md)
- [Where the peak's time goes](where-the-time-goes.md#towards-080), and [the speed of 0.8.0](speed-of-0.8.md)
- [A signer's steps on its computing threads](steps-on-the-computing-threads.md), [what the links between nodes cost](cost-of-the-links.md), and [what a gateway's wake-up costs](what-a-wake-up-costs.md)
- [A shorter wait at `at_risk = 0`](at-risk-zero.md), [what uneven traffic waits for](bursts.md), and [the storm on many machines](storm-on-many-machines.md)
- [Each call of the library opens the wallet anew](each-call-opens-the-wallet.md), and [which counters a copy uses after a loss](counters-after-a-loss.md)
- [The Node wallet's file](node-wallet-file.md), and [a server's background work](background-work-of-shops.md)
- [A second reading of the tests that changed](changed-tests-for-0.8.md)
- [What testers tried, and the leads that nobody has run](leads-of-0.8.md)

## Measurements that have left the manual

- [The speed of earlier releases](past-measurements.md)
- [Storms, crowds and floods in earlier releases](past-storms.md)
