# Noticing that disks have gone back in time

## The problem

Release 0.1.0 survived one bad sequencer disk at a time. Just beyond that it paid twice, with `status` green: two old disks, a
disk copied with its marker, or an honest `vouch` over a flipped bit. In every one of those cases a store held the first spend. The
bank had the evidence and never looked at it.

We started from a model-checked design (`experiments/rollback`): a hash chain, stores and signers that remember the furthest commit,
incarnations, and a roll call. The model leaves out trimming, how an incarnation is chosen, migration and time. Closing those
changed five things. [recovery.md](recovery.md) covers the command that brings a stopped bank back.

## 1. A nonce in each term, beside the chain

A hash can be checked only while its entry is at hand. A store that was down for an hour comes back with a mark that the log has
trimmed, and that is exactly the store that remembers a history which the bank has since replaced.

| Option | Why not |
|---|---|
| Trust old marks, as the model does | The witness that matters most is the one that was away. |
| Compare term numbers | A bank restored twice from one backup reaches the same term at the same position. |
| Keep a hash every 2^k entries | It misses forks that are shorter than the spacing. |
| Jump terms at random on a cold start | It deposes a healthy leader, and stores would still need a list of terms. |

So a leader opens its term with a random nonce, and sequencers and stores keep where each of the last 512 terms began (32 bytes each).
Any mark can then be placed on or off a history with no entry at hand. That also lets `recover` order two stores that stand on
different forks, which positions cannot. The chain remains for the one fork that a nonce cannot show: a leader resumed from an image
of its memory, which writes one term twice.

It also removed the design's `Upgrade` entry. Version 1 entries hash to zero and count as term zero, so the first opening is the
switch, and a version 1 store's position is a valid mark up to it.

## 2. The roll call is the query that was already there

The design has the sequencer call every store and signer. But they already poll each sequencer for the view, and a sequencer on an
empty disk does not know their addresses. So the reply carries the incarnations, and the next query carries them back with the
marks. A query that names our incarnation is the answer. No new message and no new connection were needed.

## 3. A marker no longer skips the roll call

The design lets a process with a marker join at once, and counts on a witness to object. That is a race: with b resumed from a copy of
its disk and memory folder, b and c can elect a leader and commit before b's store has started. The test
`a_marker_that_was_copied_with_its_disk_is_exposed_by_the_roll_call` holds that store back.

Now only two proven peers spare the roll call. The cost falls on a process restart while a zone is down: half a second, and two replicas
of each range must be up. We considered giving up on the second replica after 5 s. That turns "never" into "unless the store is slow
to open", and a store with terabytes takes longer than that.

## 4. Every start takes an incarnation, in two parts

The model numbers lives by magic. A real counter is on the disk in question, so a starting node guesses from its disk, and takes a
higher one whenever anybody knows better. Two starts can guess alike, so each count has a nonce.

Our first sketch had one counter, raised at every start. It loses the case that lineages used to catch: the node runs elsewhere as 6,
and the machine that it left restarts by its marker as 6 too, with a higher nonce. So there are two pairs, for cold and for warm
starts, and no restart can pass a cold start that superseded its machine. Sessions and challenges went away with this.

A process that is superseded does not exit, because its supervisor would start it again and the two would fight. It stands aside while
any peer hears from the other, and takes the seat back 2 s after that. So a delayed hello from a dead incarnation cannot retire a
live one for good.

## 5. Sequencers are witnesses too

A hello carries its sender's committed mark and the marks that it knows to be missing, and a mark that has been missing for a second with
no leader goes to disk. Without the first, a lone honest sequencer could not stop two that had gone back. Without the second, restarting
the signer that had raised the alarm would clear it. Gateways are not believed: they hold no secret, so they must not be able to stop
the bank.

## What raft-rs assumes

It takes equal terms and positions for equal entries, and panics if told to commit past its end. Each message is therefore checked
against the chain first (`group/forks.rs`). A heartbeat that commits what this very incarnation acknowledged and no longer has proves
that its memory was rolled back, and it rejoins as if after a reboot.

## Wrong guesses

- We thought that `Log::term` said nothing about positions past the end. It answered with the last term, and the first chain check
  panicked in 96% of simulator seeds.
- We kept the old rule that a store skips ahead once every sequencer lacks its next entry. If all three replicas are old, all three
  then give up their completeness and nothing can be recovered. The simulator found it in 0.5% of disaster seeds. A store with records
  now skips only once a peer holds what it needs.
- We meant to sync the store's mark every 100 ms and no more. `kill -9` then loses up to 100 ms too, for no reason, so it is also
  written, without a sync, every 10 ms.
