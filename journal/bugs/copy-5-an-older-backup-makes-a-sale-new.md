# copy-5: an older backup over the folder made a reported sale new again

**Found by** the wallet's [random histories](../paid-once.md), in the ninth that they played.

**How it showed.** A shop was backed up while a sale was under way, and then gave 0 for it. It went back to that backup, which rightly counted the sale as a repeat. Before anybody asked, an older backup was copied over that folder.
The token then got 0 again.

**Cause.** A sale is a repeat if its round is below that at which the copy was noticed. The older state took the rounds back, while the sale's own file stayed.

**Fix.** A wallet that notices a copy dates each unreported sale among the later files to before that.

**Cost.** Such a sale gives 5 even if nobody has reported it, as in any other copy.

**Test.** The wallet was rewritten since, and a folder is now one database, so a backup leaves no later files behind. `a_backup_from_during_a_sale_is_noticed_when_it_is_written_over_the_folder` shows that such a backup gives no second 0.
