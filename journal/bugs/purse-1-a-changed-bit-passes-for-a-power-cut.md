# purse-1: a changed bit in a Node wallet's last record passes for a power cut

**Found by** a tester of the wallets (a model), before the file's new format was released.

**How it showed.** One bit of a space in the last record was flipped. The wallet opened with no error and without that confirmed write, so it forgot a deposit that had been paid.

**Cause.** A power cut can leave the end of a record with zeros before it, so a record that failed its checksum was passed over if it had any zero. A space is one bit from a zero. The test of changed bits flipped only another bit of each byte.

**Fix.** A lost sector leaves a single zero only in place of a record's first or last newline. So a single zero now separates records as a newline does, and only a run of zeros excuses a checksum. Anything else gives `storage_damaged`.

**What remains.** A disk that later zeroes a run of bytes in the last record leaves just what a power cut does. The file then reads as [an older backup](../node-wallet-file.md).

**Test.** `the zeros that a power cut leaves are passed over, and a space that has become a zero is noticed`.
