# spec-8: the second of two tokens whose memo looks like an invoice's is refused

**Found by** a tester of stock wallets and standards (a model). It is **open**.

**How it shows.** Two tokens of one amount have the memo `invoice` and the same 24 hex digits. The second gives 3, and stays its payer's.

**Cause.** That is the memo of a payment of this wallet's invoices. A wallet that lacks the invoice may be a snapshot, so it uses up the sale's name all the same.

**No fix keeps the other promise.** An invoice's id is a hash of a random nonce, so the seed cannot recognise it. A snapshot that is shown two payments of its
lost invoice thus sees just what this wallet sees, and must refuse the second.

**Weighed.** A check in new ids or memos would tell them apart. But open invoices and payers of 0.5.0 have none, and a restored wallet cannot know that it wrote no
such invoice. Ignoring their memos would let an invoice be paid twice, which is worse than a refusal that loses nothing.

**Marked test.** `two_tokens_whose_memo_only_looks_like_an_invoices_both_clear`.
