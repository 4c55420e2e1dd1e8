# cert-1: a certificate that wallets refuse counted as healthy

**Found by** a tester who tried other projects' bugs on Tallow (a model). Every release up to 0.4.0 has it.

**How it showed.** Gateways served what `openssl req -x509` makes by default, which is an authority's certificate. `status` and curl gave 0, and the wallet gave 4 with `CaUsedAsEndEntity`.

**Cause.** A gateway checked only its certificate's dates, and nothing checked a proxy's.

**Fix.** `status` and its page connect to each public URL with the wallet's own client. Any refusal of a certificate is an alarm, and it and the wallet's error name the remedy.
A list of checks in the gateway would have missed a proxy, a wrong name and a short chain. Silence is no alarm, since an operator may not reach the public address.

**Cost.** One request for each public URL at each look, and up to a second if one is silent. A bank with a private authority must name it in `bank.toml`, as `issue` already needs.

**Test.** `a_certificate_that_wallets_refuse_is_an_alarm`.
