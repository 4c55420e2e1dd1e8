# lever-6: gateways went on hiding the keysets of a seed that was found

**Found by** a tester of the operator's tools (a model).

**How it showed.** After `import-seeds`, raw swaps cleared, but `/v1/keysets` lacked the keyset and wallets turned its tokens away.

**Cause.** A signer sends its catalogue only for a newer view, and an import changes none.

**Fix.** A gateway asks again when a signer shows a seed that its catalogue lacks, and takes a fuller catalogue of the same view.

**Turned down.** A log entry for the seed's return would be committed before the signers have their bundles.

**Test.** `a_pooled_seed_that_nobody_has_can_be_given_up_until_it_is_found`
