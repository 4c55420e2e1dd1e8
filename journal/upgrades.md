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
up to 1.9 s after a close, and counted 48 requests as failed that it began after GOAWAY. Large stores, which take longer to open, were not tried.

With one zone paused by SIGSTOP, the other gateways held their clients for 1.5, 1.6, 2.0 and 5.7 s, so the aim of 2 s is not always met. Signers wait out the silent
gateway, and sequencers then rejoin by their markers. The logs of the longest run were not kept, and its cause is unknown; its slowest payment took 31 s. Each run
had up to 23 time-outs and up to 9 answers of 503. In the one that we timed, those came while the zone was paused and as it woke, not in the pause.

## The test

A second build would add minutes to CI, and a variable that sets the version would be in the release. The version instead stands once in the file,
behind a label, and the test changes that byte in a copy. The two refuse each other's greetings as releases do. Their messages and files are the same, so this
does not test a migration.

Its first run hung: stores told their driver of a new view only if its members had changed. An upgrade to another wire version had hidden that,
since greetings moved them. The simulator now requires every member to have made the last switch.
