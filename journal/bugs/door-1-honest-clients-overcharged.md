# door-1: an ordinary HTTP/2 connection was charged more with every request

**Found by** a tester (a model) who was set on the fix of [api-12](api-12-small-data-frames.md), which caused it. No release had it.

**How it showed.** 64 merchants who used Python's `h2` were charged 603 MiB with 38 resident. Every idle connection was evicted, and some requests.

**Cause.** The charge for buffers that HPACK's table keeps alive was a running mean over the last 128 blocks that had indexed a pseudo-header. That took all of those to be
in the table still. But a client that indexes every header pushes its path out with its lengths, and then indexes it again. Our test of an ordinary client had an encoder that
we had imagined, and our trial beside a crowd had no old HTTP/2 connection in it.

**Fix.** The gateway keeps a copy of the table, without the text (`http/src/hpack.rs`), and charges only for the pseudo-headers that are in it, at most one buffer each. It takes each entry to be
as short as it can be, so it never drops one before h2 does. It also skips the one kind of block that h2 skips, or a client could empty the copy alone.

That left the script's merchants at 155 MiB. Their paths are in Huffman's code, and so keep alive only a buffer of decoded headers, not the one that held their bodies. The two are now counted apart.

**Cost.** Up to 3 KiB for a connection that indexes much.

**Test.** `a_client_that_indexes_every_header_is_charged_only_for_what_the_table_still_has`, in `crates/server/http/src/http2/tables.rs`.
