# line-2: a proxy's code of five digits passed for the bank's refusal

**Found by** a developer (a model), who read the fix of [shop-6](shop-6-a-proxys-400-is-final.md).

**How it showed.** `400 {"code":40001,"detail":"Bad Request"}` was read as a final refusal, so a wallet would drop a swap that may have committed. So were a mint's codes
for a missing login, a rate limit and an unpaid quote.

**Cause.** That fix took every number of five digits for one of Cashu's.

**Fix.** The final codes are listed: the bank's own, and those with which other mints refuse a swap. The latter were checked against Nutshell 0.21.0.

**Cost.** A code that is not listed gives status 4 for ever, not 3. The test fails if the bank gains one.

**Test.** `every_code_of_the_banks_is_final_and_no_proxys`, `a_deposit_is_reported_again_until_the_bank_itself_answers`.
