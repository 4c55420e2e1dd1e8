# wallet-18: unpaid invoices hide a lost sale from the probe

**Found by** a tester of the wallet (a model).

**How it showed.** A snapshot wrote 96 unpaid invoices, the first on the counters of a sale that its lost self had made. The probe after the rotation
missed it, and 500 expired.

**Cause.** Only the latest 750 unsigned counters were remembered.

**Fix.** No counter is forgotten before a probe has asked about it. Past 750, the older half is probed at once. The lost self signed them before this
folder took them, so one look is enough. Remembering all of them would grow the state with every unpaid invoice. Counters that 0.3.0 has forgotten
stay so until a `rescan`.

**Cost.** A shop shows the bank the outputs of old unpaid invoices before the epoch ends. If one is paid later, the bank can link that sale to the
probe.

**Test.** `a_snapshot_finds_a_sale_however_many_invoices_go_unpaid_afterwards`.
