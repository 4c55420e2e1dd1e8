# leads-12: nginx wrote a large chunked body to disk

**Found by** a tester who followed other testers' leads (a model).

**How it showed.** A swap of just under 4 MiB, in chunks of 1,000 bytes, went to a temporary file.

**Cause.** nginx's buffer was as large as the limit on a body, but it also holds the chunks' framing.

**Fix.** The buffer has room for the largest body in chunks of one byte. Turning buffering off would end the fault for any framing, but nginx could then not repeat
a request at another gateway. A client that pads its own chunks' heads by megabytes can still have its own body written.

The error log is now [all but off](leads-2-nginx-bans-every-gateway.md), which would hide the warning by which this was found. So the test takes nginx's folder away.

**Cost.** A chunked body can take 25 MiB of nginx's memory, if its client sends that much.

**Test.** `nginx_writes_no_chunked_body_to_disk`, in `crates/tallow/tests/operating/public.rs`.
