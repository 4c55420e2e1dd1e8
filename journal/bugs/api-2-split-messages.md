# api-2: a thread held only 1,480 subscribers whose messages came in two pieces

**Found by** a tester of the public API (a model).

**How it showed.** Of 3,000 subscribers whose one frame came in two TCP segments, 1,525 were thrown off. The thread charged 600 MiB with 41 resident.

**Cause.** tungstenite makes room for a frame as soon as it has read the length. The gateway did not know that length, and charged the longest for
life. Its figures had been measured on loopback, where no frame is split.

**Fix.** The gateway reads each frame's head, and charges the length that was declared, summed over a message's frames. That replaced a count of bytes
which took any socket that had once sent a message in several frames to be midway for ever. The script's gateway now charges 91 MiB, and all 3,000 hear.

The same report saw idle HTTP/1.1 connections charged for buffers that had been freed. Their meters are now reset when the library is dropped.

**Cost.** None that we know of.

**Tests.** `a_message_that_comes_in_pieces_is_charged_for_its_length` and those beside it, in `crates/server/http/tests/serve/full_thread.rs`.
