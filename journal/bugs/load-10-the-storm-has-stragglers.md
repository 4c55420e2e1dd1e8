# load-10: the retry storm took 29 and 54 s on many machines

**Found by** two runs of `bench/storm.py`, at ebb3ac4a and 1dd718e5. No answer was wrong. It is open.

The target is 20 s, and release 0.5.0 took 17 to 21 on other hosts with more and smaller machines. [The runs](../where-the-time-goes.md#faults-the-storm-and-binary-batches) ended in a long tail of connections and requests that timed out.
In the second, hosts sent 2% to 13% of their TCP segments again, and one signing machine lost up to two thirds of its time. No listening queue overflowed.

That points to the network. But gateways now hold requests and serve the newest first, so a regression is not ruled out. The next step is to run 0.6.0 and this release by turns on the same hosts.

**No sure test,** since it has shown only on many machines.
