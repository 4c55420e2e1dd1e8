# pouch-11: a Node app that backs up its data folder during a call corrupts the live wallet

**Found by** a tester of the wallet library (a model), on the packages of 0.7.0.

**How it showed.** A copy of the folder during `send` let a second process write. The first then wrote too, and the wallet showed 192 of 991.

**Cause.** Reading the lock's file ended the POSIX lock. The check of the revision should have caught the second writer, but SQLite answered it from its cache.

**Fix.** Each write reads the revision from the file afresh, and is published in a way that needs no lock. The process that has lost its turn gets `storage_failed`, and changes nothing. [The Node wallet's file](../node-wallet-file.md) has the design.

**Cost.** That call must be repeated. Node has no lock that outlasts the reading of its file.

**Test.** `a process that has lost its lock writes nothing over another's payment`.
