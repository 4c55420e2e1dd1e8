# text-1: a customer's text was read as the file that it named

**Found by** a reader of the wallet's code (a model), as a lead. Every release up to 0.4.0 has it.

**How it shows.** A shop's program runs `tallow wallet receive "$text"`. A customer sends the name of a file in which the shop keeps a token that it has yet to hand over. The command receives that token, and gives 0.

**Cause.** One argument may be a token or a file, and the file came first.

**Fix.** With `--order`, which every recipe for shops has, the argument is never a file's name, and a file needs `--file`. Without it, an argument that holds a whole token or invoice is always text.

**Without `--order`, no fix keeps 0.3.0's programs working.** Its manual has both `receive token.txt` and a token as the argument. The customer's `token.txt` and the shop's own are the same bytes, in the same
folder, so whatever refuses the first refuses the second. The only fix is to take files by an option of their own. That would stop the first example of every release's manual, and every program that follows it, to guard
those that pass a stranger's text and also keep uncollected tokens in files. We did not make it. Standard input is safe, and `--invoice` refuses a token that was made for another invoice.

Narrower rules were weighed later, and each fails in the same way, since the command sees the same argument, files and wallet in both cases:

- *Refuse a file that holds the wallet's own unsettled token.* It would pass the marked test and leave the bug, since the file may as well hold another customer's token. It would also refuse a token that was handed back.
- *Read files only at a terminal, or only under the working folder.* The manual's `receive token.txt --invoice invoice.txt && ship` is a script, and the shop's other tokens lie beside that one.
- *Give a file's token another status.* That script would then ship nothing.

**Cost.** None.

**Tests.** `an_argument_that_holds_a_token_is_text_though_it_names_a_file`. `a_customers_text_is_not_read_as_the_file_that_it_names`.
