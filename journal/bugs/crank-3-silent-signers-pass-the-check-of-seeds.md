# crank-3: a recovery while no signer runs kills the coins of a new seed

**Found by** a tester of recovery (a model). It is what the fix of relic-10 left.

**How it showed.**

1. Back up every disk, and copy the operator's folder.
2. Run `rotate seed`, and issue a coin of the new keyset.
3. Stop every node, put back the disks, and start only the sequencers and stores.
4. From the older folder, run `recover --accept-loss 1000`.
5. Once it says "waiting for a signer", start the other nodes.

It exits with 0, and so does `status`. The coin gets a final 12001, though every signer has its seed. A run from the folder that made the rotation then says
"There is nothing to recover", and the coin stays refused. If the signers start in step 3, `recover` refuses as it should.

**Cause.** `refuse_unnamed` in recover/seeds.rs takes a silent signer for one without seeds. The recovery waits for a signer only after the new generation has begun.

**Fix.** Before an unknown loss, `recover` waits until a listed signer has given its seeds. It checks again under the fence, where a loss can first become unknown.

**Turned down.** Waiting for every signer. A zone that is gone for good would block the recovery.

**Cost.** Such a recovery, or its dry run, needs a running signer. It could not end without one before either.

**Test.** `an_unknown_loss_waits_until_a_signer_has_named_its_seeds`. The mock signers of those tests now answer pings.
