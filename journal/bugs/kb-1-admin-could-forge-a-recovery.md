# kb-1: a stolen `admin/` could forge a recovery

**Found by** the author of the separation of powers (a model).

**How it showed.** The manual admitted it. Nodes take a recovery's history on trust, so its thief could put money and keys into one. With the
archive's key, which was in the same folder, it could forge a restore too.

**Cause.** A recovery took only the certificate of `admin/`.

**Fix.** Every message that fences a node, hands it records or starts a generation takes the vault's certificate, as does any kind that is added
later. The archive's key is in the vault.

**Cost.** The vault must be at hand for a recovery and for `verify-archive`. A copy of `admin/` from 0.5.0 has the archive's key until `key_number` is
raised.

**Test.** `a_recovery_and_the_archive_take_the_vault`, and the table in `crates/core/protocol/src/message/powers.rs`.
