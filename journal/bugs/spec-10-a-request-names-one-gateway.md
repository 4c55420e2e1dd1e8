# spec-10: no stock wallet could pay a shop whose first gateway was not the URL in the bank's tokens

Found by a tester of the specifications (a model).

**How it showed.** cdk-cli said "Insufficient funds", and Nutshell and cashu-ts that the receiver does not accept their mint.

**Cause.** The request listed only the first gateway, and wallets compare its URLs as text.

**Fix.** It lists all of the shop's gateways. We did not set `mp`, which would invite tokens of other banks. A payment's id does not
depend on the list, so a retry across the upgrade is the same payment.

**Cost.** A longer request, which shows payers each gateway's address. A shop that leaves the bank's own URL out still cannot be paid
from it.

**Test.** `a_request_names_every_gateway_of_its_shop`.
