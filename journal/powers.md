# Powers apart

## The problem

A tester who had only `admin/` and `bank.toml`, which `audit` needed, ran `rotate treasury` and then `issue`. Reading a feed took the key
that issues money. Operators shared one certificate, so none could be named or revoked alone.

## Four certificates

| Option | Verdict |
|---|---|
| A check in the command | Anyone can build the program without it. |
| One role, with powers by ranges of ids | Each machine would have to check, and the simulator's network would not. |
| **A role for each: auditor, operator, admin, vault** | Chosen. The drivers already drop what a role may not send. `message/powers.rs` is the whole rule, and a kind of message that it does not list takes `admin/`. |

The vault proves itself by a certificate that it makes in memory. A key of its own in the log would have needed a first entry that
somebody is trusted to write, and in a bank of 0.4.0 that could only have been `admin/`. This way such a bank needs no step but `bundles`.
The treasury's key consents by a signature over the bank, the view's edition and the command, which the leader checks.

A command checks its own messages against the same rule, since nodes drop in silence and raise a critical alarm. A payment pays one comparison of
roles for each message.

## Other ways to money, or to harm

| Way | Now takes |
|---|---|
| A made-up mark in a view query, which stops the bank. Every `status` sent one. | An operator. So `auditor/` cannot expose a restore. |
| Going back to a stolen seed, or to an authority that was given up | The vault |
| Accepting a loss, raising the books, correcting deposits, resuming mints | `admin/`. An audit by anyone else says "unknown" while a raise is due. |
| The archive's key, with which a restore can be forged | `admin/` |
| A recovery | `admin/` |

The last is not closed. A recovery hands the sequencers a whole ledger and the stores any records, and a node that has lost its disk has nothing to check
them against. Checking only the treasury's keys would have been for show, since a forged deposit record mints as well. Asking for the
vault would close it, but 0.4.0 promises that `recover` needs only `admin/`, a power cut would then bring the signing keys out of the safe, and a bank whose vault
is lost could never restart. So named operators got a certificate without that power, and `admin/` is for emergencies.

## Names in the log

Wrapping each command in one that names its author would have changed every `match` on commands, in stores and the recovery too. The leader
instead appends an attribution just before it, which counts only if the next position holds a command. The words are in the entry, since
audits compare ledgers, and two releases might word a change differently. The ledger keeps the last 1,000, numbered, so a flood that pushes one out shows.

A recovery is not in that list: its entry is made by the command, not the leader, and only `admin/` can make one. Audits state its loss.

The simulator found a mistake before this landed, in seeds 30, 45 and 62. The leader took an attribution for a change of configuration, and before a command that leaves the view's version alone,
such as `resume-mints`, that made every later change of members stale for good.

## Should a recovery take the vault?

| Rule | Verdict |
|---|---|
| Only a recovery that begins a generation takes the vault | It would not close the hole. `admin/` has the archive's key, so its thief can forge objects, stop the bank, and let the vault's holder restore them. It would also break the runbooks of 0.4.0, and put the signing keys on a laptop in every emergency. |
| **A named operator may end a power cut** | Chosen. That was the one routine need for `admin/`, which can now be locked away. Confirming the disks brings in no record, ledger or key. |

A stolen `admin/` can still forge a recovery. An operator who wrongly calls restored disks current can let coins clear twice, unless the leader reaches an archive that shows it.
