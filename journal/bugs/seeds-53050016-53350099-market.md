# Market seeds 53050016 and 53350099: a restored wallet missed a note, and a sale

**Found by.** A run of fresh seeds.

**How it showed.** In 0.5.0, one put a locked payment down to a copy, and the other never began a refund.

**Cause.** In the first, the note rode on a coin of a token that was out. A scan passes over those, and the token's own look
did not read notes. In the second, the shop had taken the token by its memo, so naming its order filed no sale. The first
guess, that the simulator was at fault, was wrong.

**Fix.** Both were already fixed for other finds: `follow_token` reads notes, and `file_forgotten_sale` files the sale. The
seeds fail on 0.5.0, and pass on it with those two changes alone.

**Test.** Those of the earlier fixes, in `copies.rs` and `offers.rs`. Today's code draws other runs from these seeds.
