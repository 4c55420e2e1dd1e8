# record-2: `/v1/keys/{id}` refused the active keyset

**Found by** a tester who recorded clients' requests and checked the record (a model).

**How it showed.** After `tallow rotate seed`, one gateway listed the new keyset as active while another gave 12001 for it, in 2 to 7 of 12 rotations.

The cause, the fix, its cost and the test are those of [api-8](api-8-keyset-refused-on-a-pong.md).
