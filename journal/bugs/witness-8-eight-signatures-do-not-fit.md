# witness-8: a lock that needs eight signatures burned its coins

**Found by** a comparison with other mints' reports (a model). Releases up to 0.4.0 have it.

**How it showed.** cashu-ts makes an 8-of-9 lock without complaint, and the bank signs it blind. Eight signatures take 1,064 bytes, so every witness
got 10001. A wallet that signs with all nine keys failed even 7 of 9.

**Cause.** Secrets and witnesses had the same limit of 1,024 bytes, but a signature is nearly twice as long as its key.

**Fix.** A witness may have twice the bytes of a secret. The fullest secret has 14 keys, whose signatures take 1,850 bytes, and still fit when indented.
The coins that were stuck can now be spent.

**Cost.** The largest lock takes twice as many checks, up to 14 keys by 15 signatures, and the gateway already weighs that by the witness's length. No
format changed, since lengths have 32 bits. By calculation the largest request is 3.4 MB of the 4 MiB allowed, the largest claim 2.1 MB of 8 MiB, and the
largest batch of receipts 13 MB of 16 MiB, which is now asserted at compile time.

**Tests.** `every_key_of_the_largest_lock_can_sign`, and on real processes `the_largest_swap_with_the_longest_witnesses_clears_and_outlives_a_restart`.
