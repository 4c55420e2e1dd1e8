# wallet-8: each waiting token adds 20 s to a command

**Found by** a tester of the wallet (a model).

**How it showed.** In an outage, three runs of `receive --patience 1s` took 10, 33 and 55 s.

**Cause.** Each open deal got two tries of 10 s in every command, whatever the patience.

**Fix.** See [one deadline](../one-deadline.md). Deals that are not the command's own get no try once any request has met silence. The script's runs
now take 2, 8 and 8 s, with three gateways.

**Cost.** An attempt has as little as 2 s when patience is short, where it had 10.

**Test.** `tokens_that_wait_do_not_lengthen_a_command_in_an_outage`.
