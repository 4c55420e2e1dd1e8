# spec-15: a PEM file with a byte order mark was said to hold no certificate

**Found by** a tester of files and standards (a model).

**How it showed.** `wallet init --ca` refused a certificate that Windows had saved.

**Cause.** The parser wants `-----BEGIN` at the start of a line, and was given the raw file.

**Fix.** An authority and a gateway's chain are read as any other text file is, and a gateway's key may begin with the mark.

**Test.** `pem_files_may_begin_with_a_byte_order_mark`
