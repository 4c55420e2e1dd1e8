# Upgrading each release to 0.5.0, and installing it

Fixtures show that old data opens. This check asked whether the changelog's steps are enough for a user.

## Upgrades

Each of the four releases (96aa3be, 0d8f78e, b30c74f and d7ca816a) made a three-zone bank in euros, without `dev = true`, by `init` and `start`. It cleared about 20,000 five-coin payments
and rotated its seed. Two of its wallets had a collected invoice, an uncollected locked payment and two loose tokens. We then followed the changelog, which adds an archive.

| Afterwards | All four |
|---|---|
| `status`, `bundles`, `apply`, `check`, `audit --recount`, `verify-archive`, `statement`, new payments and a withdrawal | Pass |
| A spent token; a token that was received before | Exit 3; exit 5 |
| Wallets' balances, and restores from their words | Right to the cent |
| The old vault's backup, with the new `bank.toml` | Gives a working `admin/` |
| Every disk erased, and `recover --accept-loss 0` | The old spend stands, and the audit passes |

It found two things, which are mended.

- Restoring a vault warned that "the bank's mark was not kept", since `admin/` did not exist yet.
- The locked payments of 0.1.0 to 0.3.0 lapsed, since their invoices' keyset had stopped issuing. That is a stated limit, and the money stays the payer's,
  but no step said to collect such tokens first.

Public TLS, systemd and S3 were not part of it.

## Installs

`cargo package --workspace --no-verify` makes 25 crates. The largest has 8.2 MiB. We installed debug builds from those crates alone, and from a local git URL.
Each ran `tallow demo` in an empty folder, after its sources were deleted.
