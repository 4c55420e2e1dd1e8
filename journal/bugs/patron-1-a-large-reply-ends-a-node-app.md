# patron-1: a payee's reply of 2 MB ends a Node app that pays it

**Found by** a tester of the clients (a model), on the npm package of 0.7.0.

**How it showed.** A payment request's address answered with gzip that unpacked to 2 GiB. The module panicked outside the call's promise, and the process ended.

**Cause.** The package read every reply whole, and copied it into the module's memory.

**Fix.** It reads a reply as a stream, and gives up past 10 MiB, as the native client does. Such a reply counts as no answer. If an app's own `fetch` gives no stream, the size is checked before the copy.

**Cost.** None.

**Test.** `a payee's reply is read only up to a limit`.
