# bursar-2: `merchant expired` panics unless a server runs

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** The command aborted with "only a partition that is online calls its bank".

**Cause.** It asked the bank through a client that only a server sets up.

**Fix.** Without a server, the command puts the shop's partition online for as long as it runs. A shop that was off must first learn which keysets have expired, and finish any swap that holds such coins, so a client alone would not have been enough.

**Cost.** The partition's shops carry on with their open orders during the command. Their webhooks wait for the server.

**Test.** `expired_coins_are_given_with_or_without_a_server_and_only_on_the_banks_word`.
