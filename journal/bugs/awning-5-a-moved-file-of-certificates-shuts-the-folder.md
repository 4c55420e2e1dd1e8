# awning-5: a folder or backup whose --ca file has moved cannot be opened by any command, not even gateways --ca, and all its other shops stop too

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Add a shop with `--ca FILE`, and move that file. Every command fails with "cannot read certificates".

**How bad.** Any restore on another machine of a shop with --ca, until a file is put at the old path.

**Cause.** Merchant::adopt builds each bank's client at opening.

**Fix.** A partition makes its client only when it goes online. So every command opens the folder, and `serve` names the file and the command that replaces it.

**Cost.** None. `serve` still starts for all shops or for none.

**Test.** `a_file_of_certificates_that_has_moved_can_be_named_again`.
