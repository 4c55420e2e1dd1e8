# Green only if a payment could clear

## The problem

`tallow status` added up the health of nodes, and every node of a frozen bank is healthy. Looking for others of the kind, we found that
a signer that reached no store was ready, and so was its gateway. A store that was ahead of the log showed a lag of 0.

## What was chosen

Status lists what a payment needs and lacks, with the same code that asks whether a zone could be lost. A real trial payment would prove
more, but needs money and the treasury's key, and a look at the bank should write nothing.

Only a signer knows whether it can reach the stores, and it learnt that only from payments. A load balancer sends none to a gateway that
is not ready, so each signer now asks each store for its status once a second, and passes the result to gateways in its pongs.

A frozen active epoch makes `/ready` fail too. That has a cost: such a gateway still answers retries, so a load balancer has to fall back
on `/health`, as it already had to while there is no leader. The page's text tells this from a fault of the gateway's own, since `apply`
must be able to replace nodes in a bank that was frozen after a theft.

A store's answer and a sequencer's are not taken at one instant, so a healthy store often seems ahead. Status compares the store's
first answer with the sequencers' latest, for up to 2 s.

## What it does not see

Status asks gateways on their metrics ports, so it does not see an expired public certificate or a broken proxy. That every coin is in a
frozen epoch shows in status alone: gateways stay ready, because new money can still come in.
