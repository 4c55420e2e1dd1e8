# kc-14: wallets and shops were not encrypted at rest

**Fixed for whoever gives a storage key.** The merchant's TLS and the teller, which share this id, are in [another file](kc-14-a-teller-sees-the-coins.md).

**How it showed.** A search for text found the seed in a wallet's file or backup. Whoever has it can restore the wallet's money, also what is earned later.

**Fix.** The commands take `--storage-key FILE`, and the library the key itself. It is 32 random bytes. Each page, header and log entry is sealed with XChaCha20-Poly1305 from
RustCrypto, under a random nonce. A backup has its wallet's key. `encrypt` writes an encrypted copy beside an older database, and renames it over that.

| Question | Options | Chosen, and why |
|---|---|---|
| What is sealed | The seed's row; each value; sectors, under XTS; or pages and log entries | Pages and entries. Coins lie beside the seed, and the keys of their rows hold their secrets. The file already had a checksum after each page, so its layout only grows by 1%. A browser stores rows, so there each goes under an HMAC of its key. |
| The nonce | The page's number and a counter, or random | Random. A backup that is put back would repeat a counter. |
| The key | A passphrase, or random bytes | Random bytes. A server starts unattended, and a command would pay for stretching a passphrase at each run. |
| Wrong key or damage | Let the tag decide, or keep the checksum | The checksum, of the sealed bytes. Damage is then never blamed on the key. The opposite would send people to their words for a wallet that is whole. |
| A key for a wallet that has none | Ignore it; encrypt at once; or refuse | Refuse. Ignoring it leaves the seed readable while its owner believes otherwise, and a stray key must not lock a wallet. |
| The files of releases before 0.5.0 | Delete them, or refuse while they are there | Refuse. The import keeps them, and they have the seed. One may be a damaged deal that its owner wants to mend. |

**Why it is not the default.** The wallet would have to make a key and keep it somewhere by itself, such as the home folder. Whoever backs up only the wallet's folder, or mounts only that in a container,
as every release has allowed, would then lose it all. A key inside the folder protects nothing. So a wallet without a key is as readable as before, and `a_wallets_file_does_not_show_its_seed` stays expected to fail.

**What it does not do.** It does not stop whoever can read the key or the process's memory, or in a browser any script of the page's origin. It does not overwrite the disk's blocks that
an unencrypted file had, nor earlier backups. It does not notice a whole page that is replaced with an older one, beyond what redb's checksums do. The key cannot be changed, except by restoring from the words.
A JavaScript wallet gets its key when it is created or restored, since SQLite and IndexedDB may keep what was overwritten.

**Tests.** `orders/database/encryption_tests.rs` kills `encrypt` and cuts its power at every write. `crates/tallow/tests/merchant/encryption.rs` has the commands, and both `upgrade.rs` have
the folders of releases. Each package has one test.
