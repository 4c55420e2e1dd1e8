# A witness stored once

## The problem

Under `SIG_ALL` only the first input carries a witness, but status must give it for every coin: a payer who watches one coin learns an
HTLC's preimage that way. So each record held a copy. A swap of 1,000 coins with a witness padded to 1,024 bytes sent 1,246 KB to each
store, by the count of `bench/one_client.py`, which includes some honest traffic.

## Options

| Design | Verdict |
|---|---|
| Store a shorter, canonical witness | A real one can still be long, and status should give what was sent |
| A third table, keyed by spend id | A new kind of record for the log, the stores, the audit and the archive |
| Compress in the log and in blocks | Keys are uniform, so the copies land in different blocks and ranges |
| The other coins refer to the first coin's record | Chosen: only the signer changes |

A reference is the byte 0xff and a key, 21 bytes in the place of the witness. Witnesses are UTF-8, so no record of version 1 looks like one,
and those need no migration. The same swap now sends 153 KB.

## Details

- Each keyset among the inputs has a holder of its own, so a reference never outlives its target when an epoch is archived.
- The holder may be in another range, whose store lags. Status reads it at or after the position of the record that refers to it. That needs no
  leader, so "spent" is still answered in a zone that is cut off. It costs one more round trip.
- After a recovery that accepted a loss, a holder may be gone. The coin then reads as spent with no witness.
- Coins with 1,000 different long witnesses still store them all. That request is as large as what it stores.
