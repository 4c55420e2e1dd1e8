# pouch-7: `create` gave `unreachable` while one gateway was silent and the other answered

**Fixed.** Found by a tester (a model), in JavaScript: 14 of 50 calls failed, after about 45 s.

**Cause.** A new wallet asked each gateway for the bank's key, and then asked a random one for the keysets. If that was the silent one, it began again.

**Fix.** It asks for the keysets where the key came from. An open wallet also keeps its link when another tab has written, and so remembers the silent gateway.

**Test.** `a_new_wallet_needs_no_second_try_if_any_gateway_answers`.
