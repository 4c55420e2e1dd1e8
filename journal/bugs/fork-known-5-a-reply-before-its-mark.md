# fork-known-5: "Nothing is lost" when a signed spend is lost

**Open.**

- **Found by** the simulator, and shown on real processes by a tester of forks (a model).
- **How it shows.** Every process is killed just after a reply, and the two sequencers that held the spend lose their disks. `recover` finds nothing lost.
- **Cause.** A signer replies up to 10 ms before it writes its mark, and 100 ms before it syncs it.
- **The fixes to try.** Neither was tried. Writing before each reply puts a job on a payment's path, and still loses to a power cut. The better one is in
  the verdict: with two logs lost and no proof, the loss is unknown unless each signer stopped cleanly or has run throughout. That needs signers to
  record a clean stop, and changes what the manual, the simulator and several scenarios expect after every process is killed.
- **Test.** `a_spend_that_no_mark_on_disk_covers_yet_is_not_called_safe`, expected to fail. It slows the syncs of marks to widen the window.
