# pupil-1: Python printed the storage key with the options

**Found by** a model that tested the wheel. **Fixed** before any release had it.

**Symptom.** `print(options)`, an f-string or a log's `%s` showed the whole `storage_key`, which opens an encrypted wallet. Rust's `Debug` hid it.

**Cause.** UniFFI gives each record a `__str__` that shows every field.

**Fix.** `Options` exports a `Display` of its own, which says only whether there is a key.

**Test.** `test_printed_options_hide_the_storage_key`.
