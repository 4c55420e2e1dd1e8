# field-13: `no_proxy` was ignored for a network or a bare domain

- **Found by** a tester behind a proxy (a model).
- **How it showed.** With `no_proxy=127.0.0.0/24`, curl went direct, and the treasury's commands went to the proxy. A wallet's error quoted the proxy's 403, and did not say that there was a proxy.
- **Cause.** The matching was left to `ureq`, whose source knows only whole hosts and wildcards.
- **Fix.** An entry may also be a network, or a domain that covers all below it. An error that came as a reply names the proxy's variable too.
- **Not chosen.** The matcher of `hyper-util`, which would bring an asynchronous runtime into the client.
- **Test.** `no_proxy_takes_the_forms_that_curl_does`.
