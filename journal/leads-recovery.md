# Leads about recovery and the stores

Testers and reviewers (models) listed these and had no time for them. "By reading" means that nothing was run.

| Lead | Verdict |
|---|---|
| `recover` fences a running bank and then declines | Fixed for every doubt that is known before the fence. A node that falls silent after it can still cause that, and the report says that the bank is stopped. |
| A slower command overwrites `admin/seen.json` | Fixed, with a lock and a comparison. |
| Runs that a backup's manifest does not list are deleted; `aside-*` is deleted after a loss; a second `set_aside` overwrites the first | Fixed. |
| Voters from before two replacements | It is tools-8, and fixed. |
| Three stores each lack another run; an old backup has the source's missing block; `damaged_share` counts rows and not value | Fixed by [gleaning](gleaning.md). The choice of a source now changes only the stated bound. |
| No record is checked across an accepted loss; moves inside a lost history are untested | The judge now demands every record of each complete store and log in reach. Three disasters in ten begin a change of nodes. Certificate rotations in a lost history have a test on real processes. |
| `identify` gives up at a host's silent first address | Fixed: it dials all at once. It shares the test of reports-4. |
| An old `admin/` has a name under an id that was taken back | Dismissed by reading. Any view that knows of the new id has it asked. If none does, the old id is silent, and the loss is unknown. |
| A stray's withdrawn record comes back beside a newer one of the same serial | True by reading, and left. It needs two accepted losses, and both spends were confirmed. The coin stays spent, and the retry of one of the two is refused. |
| "Nothing is lost" with a bad block not yet found in the only store | Left. Finding it first would take a read of every record in each recovery. No answer is wrong: the slots get a 503, and a second run states the loss. |
| An unknown loss though every store kept running | The verdict is right. A signer can hear of a commit before any store does. The manual now says so. |
| A store at position 0 skips ahead without asking its peers | Dismissed by reading. It has no record to give up, and answers for nothing until it has a copy. |
| A founder's store on an empty disk counts as holding its records | Dismissed by reading. It does hold them as of position 0, and the wait is for it to catch up too. |
| A block that was judged damaged is never read again | Dismissed. A peer replaces it, and a restart forgets the verdict. |
| A zeroed stretch is mended at about 8 blocks a second | True, and left. Only that replica's slots wait, and no answer is wrong. |
| `join_slivers` and `reclaim` loop for ever | Dismissed by reading. Since disks-4 a join spans no other run, so nothing cuts it apart. |
| An audit that overlaps a store's removal ends UNKNOWN | Left. The verdict is true, and the audit can be run again. |
| A hung store's disk leaves `status` green; gateways that were not asked; a lost disk among the bundles; taking back a dead sequencer's replacement | They are disks-3, desk-8, desk-6 and desk-5. |
| A named store moves to another machine if the folder has no `machines/`; `rotate certificates` passes a node that is wholly out of reach; `spendable = "24m"`; `dev` can be changed | Not looked into. |
| A source or a donor is killed in mid-haul | No record is lost. A test crashes each at a range of moments, on the store's rig. It was not tried on real processes. |
| A fork's signer brings its epochs and removals into a recovery | Meant, by reading. The operator did remove those nodes, and a revoked one stays so. Epochs are taken only if they follow on from the kept ones, and clients have been told of them. A node that the kept history removed is not added again, since its id is spent. |
| A sequencer takes any error in reading an old log file, such as EMFILE, for damage | It is salvage-4, and fixed. |
| Only the stores go back, to backups of stores that the surviving log has since removed | It is heir-2, and fixed. |
| An old log file that stays unreadable blocks a store's filling | Not a store's: it turns to another log or a peer. It blocked a follower's, which is salvage-5, and fixed. |
| `apply` unlists all old stores while one copy is left | It is heir-7, and fixed. |
| The judge excuses a recovery for any unasked store of another generation | True. It now excuses none when an order is first given. A first try went by the age of the store's generation, and blamed a repeated order for a new store of a rival. |
| The judge takes a sequencer's word for which hashes it has in memory, with no floor | True. No floor holds always, since a log may begin a new file after one entry. `a_busy_log_has_the_hashes_of_its_last_eight_entries_in_memory` holds a busy log to the old one. |
| A gateway's test of shed replays was deleted with an assertion that still held | True. It is back, as `a_payment_is_served_at_once_on_a_connection_whose_replays_were_shed`. |
| `tallow chaos` may find a loss on a slow machine, where it expects only a doubt | True by reading, in three ways. It gave the last commit 500 ms, and now waits until the leader has stepped down. It begins again if an election came between. And it takes no verdict for which a running node was too slow. |
| A recovery does not keep machines that 0.1.0 added; a retry gets 11003 after a loss in some ranges | They are keep-2 and keep-4. |
| An older log that was stopped cleanly lost its last spend in gleaning, once; `recover` names sequencers as holders of a rival that only `admin/` knows | Not looked into. |
