# mart-4: a path was refused as seed words

**Found by** a tester of the wallet (a model).

**How it showed.** `wallet verify /home/frank/legal/case/client/evidence/march/evidence.json --bank-key K` was refused.

**Cause.** Nine of twelve words in a row were on the list.

**Fix.** The part of an argument that is an existing folder is not searched. At first that missed a path that is joined to its option, as in `--wallet=PATH` or `-wPATH`. Words with slashes between them are still hidden, and refused if there is no such folder.

**Cost.** An error about such a path still hides it. Words that are also folders in the working directory no longer count, so with four such a usage error can print one word of a phrase.

**Test.** `the_folders_of_a_path_are_not_seed_words`.
