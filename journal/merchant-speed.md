# The merchant's speed

## The problem

A server on four cores [took 2,000 sales a second](wallet-core-for-a-server.md) over 1,000 shops and 900 for one, against targets of 5,000 and 2,000.
