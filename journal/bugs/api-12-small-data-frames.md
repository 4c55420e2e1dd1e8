# api-12: a body in small DATA frames held six times what it was charged

**Found by** a tester of the public API (a model).

**How it showed.** 3,000 connections each sent one body in 1,500 frames of a byte. The gateway had 1,455 MiB resident, and charged 239.

**Cause.** h2 queues each DATA frame in a table that never shrinks, at about 290 bytes. The meter assumed that memory grows with bytes, not frames.

**Fix.** The table is charged by the most DATA frames in one step, [as the table of streams is](api-4-remembered-streams.md). The script's gateway now
has 347 MiB resident and charges 581. We then read h2 for whatever else a client can make it keep, and found three more.

- **HPACK's table keeps a pseudo-header as a slice of the buffer in which it came.** A hundred `:authority` entries, sent 16 KB apart, kept 0.9 MiB on a
  connection that was charged under a tenth of that. A bound from the bytes read alone would charge every busy merchant megabytes, and setting the table's size to zero
  does nothing to a client that ignores it. So the gateway follows that table, and charges for the entries that it has. Our first estimate [charged honest clients](door-1-honest-clients-overcharged.md).
- **A header block is decoded as it comes,** so one that never ends holds a map of hundreds of headers. It is charged while it is open.
- **A request's path kept the buffer of its whole head alive.** It is now copied.

**Cost.** A copy and a scan of each header block, and a copy of each path, on a payment's path.

**Tests.** `a_body_in_small_frames_is_charged` and those beside it, in `crates/tallow/tests/operating/gateway_memory.rs`.
`an_ordinary_client_is_not_charged_for_its_age`, in `crates/server/http/src/http2/tables.rs`, is the other side.
