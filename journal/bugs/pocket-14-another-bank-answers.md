# pocket-7, pocket-14, pocket-19, pocket-34, kiosk-6, kiosk-7, trail-23 to trail-27: clients believed another bank

**Found by.** Testers of the clients (models).

**How it showed.** With another bank behind one URL, a shop sold for its coins, refused a token that it had taken, and dated
locks by its clock.

**Cause.** The wallet checked the gateway's key only after two kinds of answer, and by a second request, which a balancer can
send elsewhere.

**Fix.** A client adds `?bank` to each call, the gateway puts its key in that reply, and any other reply is no answer. It is
a query and a member of the body because many proxies drop headers. The first try named the bank in every reply, which
changed other callers' replies, and the bytes of a retry across the upgrade. It costs 76 bytes and a second pass over each
reply, and the bank must be upgraded before its wallets.

**Test.** `another_banks_answer_or_refusal_is_no_answer`.
