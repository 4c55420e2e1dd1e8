# field-2, spec-16: without CA certificates, nodes exit at their start

**Found by** testers (models).

**How it showed.** Every sequencer and store exited, even beside a plain HTTP bucket, and no plain webhook was posted.

**Cause.** The HTTP client loads the machine's certificates when it is built, and a node built it while starting.

**Fix.** Plain HTTP loads none. The bucket's client is built at the first call, so a failure is a bucket that is down.

**Cost.** None.

**Test.** `without_certificates_a_plain_server_is_called_and_any_other_counts_as_down`.
