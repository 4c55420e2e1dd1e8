# awning-12: a running server lets an uncollected refund expire, at a bank whose coins live under about 20 minutes

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** At a bank with `--epoch 10s --spendable 25s`, make a refund and leave the server running. Its coins expire, and it is `failed`.

**How bad.** Only with very short lives.

**Cause.** A deadline does not wake the shop, which idles 60 to 120 s.

It is **open**.
