# When an operator's command is stale

## The problem

A proposal named the version of the view that it was worked out from, and the leader refused it after any change. An epoch that
turns is a change. With 2 s epochs catching up at ten times real speed, the view changed about as often as an operator could look and
propose, and `tallow audit` gave up in two test runs out of five. `freeze`, `apply` and `rotate` could starve in the same way, and an urgent
`freeze` also had to race the cut-overs of a running `apply`.

## Options

| Option | Verdict |
|---|---|
| Retry at once with the version in the refusal | It throws the check away: the command was not worked out from that version. |
| Stop counting epochs in the version | Signers and gateways need that version to fetch new keysets. |
| A second version in the view, for operators' changes | It changes a stored format, and operators still starve each other. |
| **The leader remembers where each subject last changed** | Chosen. |

The subjects are freezes, treasury keys, and everything else. A proposal is stale only if its own subject changed after its version, so a
second copy of it is still refused. An audit depends on nothing. A new leader assumes that the last change touched every subject, which
costs one more round at most.
