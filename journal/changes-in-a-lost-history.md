# The operator's changes in a lost history

A recovery began from the best copy's view as it was. Five bugs came of that: replaced sequencers were waited for (leads-5, tools-8), ranges
belonged to stores that were gone (leads-13), a freeze, a key and a revocation were undone (operator-12), and the coins of a later seed died (operator-3).

Proposing the lost commands after the recovery cannot work. Some are needed to elect a leader at all, and the rest would leave a gap in which a
thief's key is good. So a recovery's entry may carry an *amendment*: the treasury's keys, the epochs, the members and the placement. Every node
applies it with the entry. It is present only if history is lost.

It comes from two places. The roster says who the nodes are. And the *later view* says the rest. That is the newest that any node in reach holds, or the
one that each command now keeps in `admin/seen.json`. A node's view counts only if its history holds the chosen copy's last change, or a fork
could bring back a key that the chosen history had replaced.

| Part | Rule |
|---|---|
| Members | Those that the roster or the later view lacks go, and are revoked. A store stays while it alone has records. |
| Placement | Each range of a store that goes passes to one of its zone: one that holds it, or else the least busy, which copies it. |
| Epochs | Frozen if either view says so. Later epochs are opened as they were, if the chosen view's are a prefix of them. No epoch goes past "expired", since log time archives. |
| Treasury | The later view's keys. |

**Left out.** Certificate authorities: bundles carry those themselves, and a newer one in the log would shut out every node whose bundle was restored
too. A lost `unfreeze`, since a needless freeze is the safe error. A seed is lost for good if the chosen history has meanwhile given its epochs'
numbers to others.

**A risk that remains.** The folder's view has no outline, so it is taken by its version alone. If a second operator replaced the key on a fork that this
folder never saw, and that fork is kept, this folder's key comes back. The report says so before anything is changed.
