# field-25: a connection that the browser closes is reported as a cleared wallet

**Found by** a tester who tried cases from public reports (a model), on the packages of 0.7.0.

**How it showed.** After Chromium's "Force close" during `send`, the library gave `storage_lost`, though every row was there.

**Cause.** The library took IndexedDB's `close` event for a deletion. That event means any forced close.

**Fix.** A transaction connects whenever there is no connection. Only the revision then tells whether the rows are gone.

**Cost.** None.

**Test.** `a connection that the browser closes during a payment is not taken for lost storage`.
