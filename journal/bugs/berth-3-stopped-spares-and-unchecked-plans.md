# berth-3 and berth-4: `recover` asks for stopped spares, and three bad plans pass

**Found by** a model that followed the manual's page on Kubernetes, as far as a cleared payment. No coin was honoured twice. Both are open.

- **berth-3.** With the example's plan, one of four spare signers ran. After every volume was restored from a snapshot, `recover` asked for the other three, and gave their silence as a reason why the loss was unknown.
  A signer that has run can know of later spends, so the question is fair. But stopped spares are the usual state under an autoscaler, and the bank cannot tell one that never ran.
- **berth-4.** `init` and `manifests` accept a public `url` with port 8443 though the Service has only 443, a sequencer's `disk` far below `log_budget`, and an image whose repository is in upper case. Each should get an error that names its line. None was deployed.

The same trial found two faults of the page, which are mended: step 4 made a Secret before its namespace, and nothing named `authority`.

**No test yet.**
