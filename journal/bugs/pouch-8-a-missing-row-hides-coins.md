# pouch-8: one flipped bit in a Node wallet's file hides coins for good

**Found by** a tester of the wallet library (a model), on the packages of 0.7.0.

**How it showed.** With one bit cleared in a page's count of rows, the wallet opened with up to 256 less, and `renew` said that all was well.

**Cause.** Each row had a checksum, and nothing checked that all rows were there, or that each was the latest.

**Fix.** The `revision` row holds the sum of all rows' checksums, and loading compares it. That covers IndexedDB and an app's own storage too. In Node, loading also runs SQLite's `integrity_check`, for damage that hides every row or lies in the index.

**Cost.** The wallet keeps each row's name and checksum in memory. A wallet of 0.7.0 gets its sum at its first call, so a row that it lost before then shows only to SQLite's check.

**Test.** `a row that is missing or old is noticed`, and the tests of `sdk/src/revision.rs`.
