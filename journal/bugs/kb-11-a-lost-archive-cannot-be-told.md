# kb-11: an archive that is out of reach cannot be told that the bank has left (open)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it shows.** A dead bucket is given up, and comes back. A restore from an old `bank.toml` takes it, and later spends are unspent again.
- **Why no fix is possible.** That restore reads only the old bucket and the old vault. If the region is lost before the bucket returns, neither can have been changed, so the restore cannot tell them from current ones.
  To forbid giving up a bucket would stop a bank with `at_risk` for ever. `bundles --without archive` says to delete the old one.
- **Not built.** Nodes could keep the old credentials, and mark the bucket if it returns in time. That would keep stolen or retired keys in use.
- **Test.** `a_restore_refuses_an_archive_that_was_given_up_while_out_of_reach`, which is expected to fail.
