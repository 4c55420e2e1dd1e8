# clients-2: `tallow treasury deposit` refuses a payment id that looks like a token or seed words

**Found by** a tester of the clients (a model).

**How it showed.** A card processor's session id, or a dozen plain words, got status 1. The deposit could not be reported under its id.

**Cause.** Every command but four of the wallet's refuses arguments that look secret, so that none becomes a path or reaches a log. A payment id is free text too.

**Fix.** `treasury deposit` joins the commands that take free text. Its errors still hide such an argument.

**Cost.** A core system that uses a real token as a payment id puts it in the deposit feed, as it could over HTTP.

**Test.** `a_payment_id_may_look_like_a_token_or_like_seed_words`, which failed before.
