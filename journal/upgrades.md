# An upgrade that fails no request

## The problem

Every release had changed the [wire version](wire-versions.md), and so stopped the bank. We keep no code for old messages, so all nodes must change at once.

## Where the program is staged

| Option | Verdict |
|---|---|
| Sent over the operators' connection | An operator's certificate would then run any code on a signer. |
| Beside the installed program | One copy for each machine, but a second thing to copy, and banks that share a program would share its successor. |
| **In each bundle** | Chosen. It travels as keys do, whoever can write there has the keys already, and the systemd unit needs no change. At first a machine's bundles shared one file by hard links, but under systemd each node's group must own its own. |

A node notes the switch in its data folder, and the installed program reads that note before anything else. The entry lists the programs to leave, so one
that is later installed by hand is left alone. It has a number, since a starting node replays old views.

## The order

If all nodes switched on seeing the entry, requests in flight would lose their signers, and the gateway that holds them could never reach a new one. A delay for each role
would fail on a busy machine. So a node takes no new links from gateways or signers, and waits until those that it has are closed, or silent for 2 s. Gateways
therefore go first, then signers, then the rest, each within milliseconds of the last. A new gateway accepts nobody until all its threads are ready.

A greeting counts as a sign of an upgrade only from a member that we dialled. Otherwise an auditor with the next release's `status` could set one off.

## Clients' connections

| Option | Verdict |
|---|---|
| Pass them on | TLS and HTTP/2 state is inside libraries, and would be a format between releases. |
| Keep the old process as a proxy for them | The new program would need another process id, which systemd and the supervisor watch. |
| **Keep the port, and close them in order** | Chosen. HTTP/2 has GOAWAY. For a second, each HTTP/1.1 response says `Connection: close`. |

An HTTP/1.1 connection that stays idle through that second is then closed as after any idle time-out, and a request can cross that close. A client
that takes over 0.7 s more to send its request is cut off too, since everybody waits for it.

The port is passed as standard output, the one descriptor that is free and can be taken up without `unsafe`.

## The pause

A dev bank of a debug build, on 32 cores at a load average of 150, went from wire version 5 to 6 under `tallow load` at 1,000 payments a second.

| Clients | Failed requests | Slowest payment, each run |
|---|---|---|
| HTTP/1.1 | 0 of 59,681 | 717, 823, 598 ms |
| HTTP/2 | 0 of 40,434 | 852, 510 ms |

In an earlier run at 500 a second, connections that had never been used made the pause 1.1 s. Two other early runs showed faults of the generator: it backed off for
up to 1.9 s after a close, and counted 48 requests as failed that it began after GOAWAY.

With one zone paused by SIGSTOP, the other gateways held their clients for 1.5, 1.6, 2.0 and 5.7 s, so the aim of 2 s is not always met. Signers wait out the silent
gateway, and sequencers then rejoin by their markers. The logs of the longest run were not kept, and its cause is unknown; its slowest payment took 31 s. Each run
had up to 23 time-outs and up to 9 answers of 503. In the one that we timed, those came while the zone was paused and as it woke, not in the pause.

## Tracing the long pause

`bench/upgrade.py` times each node's steps. We first suspected the sequencers' wait of 5 s for silent nodes, but their markers cut that to 0.5 s. There were two other causes.

- A node waited 2 s for a paused zone's links, however long those had been silent. Silence now counts from a link's last bytes.
- A stall of over a second stranded requests: [switch-1](bugs/switch-1-a-stall-strands-requests.md). Its 503s and its limit of 30 s fit the run of 5.7 s, which we cannot prove.

These are the seconds for which the slowest gateway held its clients, at 1,000 payments a second on one shared machine. Before is a release build of 6da1c039,
and after is a `fast` build with the first fix of switch-1. They ran in turn.

| Case | Before | After | Failed requests, before and after |
|---|---|---|---|
| Plain HTTP | | 0.63, 0.66, 0.41 | None |
| Public TLS | | 0.60, 0.36, 0.57 | None |
| Behind HAProxy | | 0.52, 0.44, 0.52 | None |
| TLS and HTTP/2, 30% on new connections | | 0.44, 0.55, 0.67 | 12 in one run |
| 100 million records in each store, in 100 keysets | | 1.09, 1.59, 1.36 | None |
| One zone paused | 1.79, 1.85, 1.76 | 0.95, 0.85, 0.78 | None |
| The same behind HAProxy | | 0.78, 0.70, 0.67 | None |
| Signers stall for 1.5 s | 9.38, 9.35, 9.11 | 1.27, 1.37, 1.52 | 48 a run; none |
| Stores stall | 9.50, 9.33, 9.59 | 1.22, 1.29, 1.37 | 48 a run; none |
| Sequencers stall | 9.21, 9.21, 9.41 | 1.35, 1.28, 1.48 | 48 a run; none |

The 12 got the gateway's GOAWAY, and cleared when sent again. We think that they had not left the client, but did not trace them.
The large stores opened in under 50 ms in the two runs that we read, with their files cached. Larger or cold ones were not tried.

With the final fix we timed only debug builds, at 300 payments a second and a load average near 130. Plain runs took 1.29, 0.64 and 1.21 s, beside 1.52, 1.20 and 0.81 s without it.
Among two dozen banks they took 2.46, 2.09 and 1.78 s, and with a zone paused 2.10, 1.25 and 1.66 s. No request failed. In the longest, the sequencers took 1.8 s to start and elect a leader.

## The test

A second build would add minutes to CI, and a variable that sets the version would be in the release. The version instead stands once in the file,
behind a label, and the test changes that byte in a copy. The two refuse each other's greetings as releases do. Their messages and files are the same, so this
does not test a migration.

Its first run hung: stores told their driver of a new view only if its members had changed. An upgrade to another wire version had hidden that,
since greetings moved them. The simulator now requires every member to have made the last switch.
