# Checking the rewritten manual against the promises

## The problem

Almost every page was rewritten for 0.7.0, and several were split. A rewrite can drop a promise or a limit without anybody deciding to.

## The method

A model that had written none of the guides made this check. It had rewritten the internals' pages and `promises.md`, so for those it is no independent reader.

1. It read a list of the 520 promises and 84 exceptions or contradictions that the documents had at 6da1c039, during the work on 0.5.0. It then read the README and the manual against that list.
   `commands.md`, `bank-toml.md`, `embedding.md`, `kubernetes.md`, `first-payment.md` and the two OpenAPI files were only searched.
2. A script took each sentence of the manual of 0.6.0, and looked for two adjacent sentences of today's that share 60% of its longer words. About 65 had no match, and each of those was read. The same was done for the last rewrite of the internals.
3. Whatever seemed to be missing was looked up in the code. Nothing was run, so this shows what the manual says, and not that the bank keeps it.

## What was missing

The rewrite lost no promise about money. It had lost one target, in the first row. The other rows are rules that the code still keeps, and that had mostly left the manual before 0.6.0.

| What | Is now in |
|---|---|
| With one part starved, the bank must never pause for a second, and must recover in 2 s. The page gave only the 5 s that `bench/rig/targets.py` allows, though `bench/starve.py` still demands both. | `storms.md` |
| A 400 for a whole batch refuses none of its swaps. Only the API's page said so. | `promises.md` |
| A leader that has just started waits only 5 s for the bucket. | `archive.md` |
| A signer takes no work while the write of its furthest commit is over 2 s late. | `recovery-rules.md` |
| A spend that joins an identical one late shares only its success. | `architecture.md` |
| A node checks that it has reached the node that it dialled, and no id is used twice. | `security.md` |
| A 503's `Retry-After` is 1 to 5 s. | `protocol.md` |
| When a wallet hedges, and how long an attempt lasts; the forms that seed words may take; the gap of 100,000 for another wallet's words; arguments that begin with a dash | `wallet-reference.md` |
| A recouped coin links its payer and payee. Only the page on keys said so. | `privacy.md` |
| `status` raises an alarm for a public certificate that wallets would refuse, and its JSON has `mint_hold`. | `operating.md`, `treasury.md` |
| The unit cannot be `auth`. | `bank-toml.md` |

Two statements disagreed with the code, and were corrected. A new leader reads at most 4 MiB of its log's end, which may be fewer than 4,096 entries. And chaos does now use locked mint quotes, but redeems no coin.

## What changed on purpose

These promises of 0.6.0 are weaker in 0.7.0, and the changelog lists each as a break.

| In 0.6.0 | In 0.7.0 | Why |
|---|---|---|
| An overloaded bank gives a quick 503. | It holds a request for up to 30 or 55 s. | [Refusals kept it overloaded](holding-not-refusing.md). |
| Time catches up by itself after an outage of up to 7 days. | Only after one of up to a minute. | [Wrong clocks look the same](independent-clock.md). |
| Damage in the archive is found within a day. | Damaged content is found within 30 days by default. | [Reading it all each day costs too much](incremental-bases.md). |
| A coin whose lock names another keyset keeps its refund. | Most such locks have none. | [A payer could abuse it](bugs/ledger-3-a-lock-shut-to-its-payee-alone.md). |

## What stays out

Measurements of earlier releases are in [past-measurements.md](past-measurements.md) and [past-storms.md](past-storms.md). A few details on the list were not put back, since no user relies on them:
the number of pieces in a store's copy, which HTTP/2 answers have a `content-length`, and the simulator's count of seeds in each mode.
