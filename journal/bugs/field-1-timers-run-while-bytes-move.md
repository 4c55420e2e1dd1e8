# field-1, field-8: timers run while bytes move

**Found by** a tester (a model).

**How it showed.** No base was finished if a piece took 10 s to upload, and no archive could be read if an object took a minute.

**Cause.** The library's read timer covers the upload, and another covered each whole call.

**Fix.** A download ends only after 10 s of silence. An upload gets time by its size.

**Cost.** A hung server can hold a large upload for 138 s.

**Test.** `an_upload_may_take_longer_than_a_silence`, `a_download_may_take_over_a_minute_while_its_bytes_arrive`.
