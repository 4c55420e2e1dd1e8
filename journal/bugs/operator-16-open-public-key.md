# operator-16: a gateway served with a public TLS key that anyone could read

**Found by** a tester of the operator's tools (a model).

**How it showed.** With the key at mode 666, the gateway started, logged nothing, and `status` was well.

**Cause.** The key is not in the bundle, and was read as plain text. Every other secret goes through a check of its mode.

**Fix.** It goes through the same check, at the start and at each renewal. A renewal with an open key is logged, and the old certificate stays in use.

**Cost.** A gateway whose key is open does not start after the upgrade, and says which file to mend. Two of our own tests had written such keys.

**Test.** `a_gateway_refuses_a_public_key_that_others_can_read`, in `crates/tallow/tests/operating/public.rs`.
