# lane-5: a proxy's 400 with code 40000 drops a sale's coins

A tester of the wallet (a model) found this on real processes. It is the same bug as [line-2](line-2-a-proxys-code-of-five-digits.md), which has its cause, fix, cost and tests.
A proxy that answers with one of the bank's own codes, such as 10000, is still believed.
