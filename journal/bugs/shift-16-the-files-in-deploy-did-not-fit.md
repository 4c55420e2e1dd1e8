# shift-16, shift-21: the files in `deploy/` did not fit the manual

**Found by** a tester of the operator's tools (a model).

**How it showed.** Under the systemd unit, no node but the first leader could use an archive in a folder (shift-16). Both proxies kept their key in
`/etc/tallow`, where each copy of the bundles deletes it (shift-21).

**Cause.** Each node has its own user, a umask of 077 and a read-only file system. The unit's test had no archive.

**Fix.** Objects take the group and permissions of the archive's folder, and the unit lets nodes write below `/mnt/archive`. The proxies use
`/etc/tallow-public`.

**Turned down.** A common group in the unit would let a gateway delete the archive. A wider umask would not cover the objects that an operator's
commands write.

**Test.** `every_leader_can_use_the_archive` in `deploy/test/inside`, `whoever_may_use_the_root_may_use_what_is_made_below_it` and
`no_proxy_keeps_its_files_where_a_copy_of_the_bundles_deletes_them`
