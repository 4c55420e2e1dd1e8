# portal-1: any web page with a 2xx counted as a payee's acceptance

**Fixed.** A tester, a model, left it as a lead.

**How it showed.** A captive portal, or a site's catch-all route, answers a posted payment with 200 and a page. The wallet said `paid`, and never posted that token again. The coins came back only at their deadline.

**Fix.** A reply that begins with `<` is no answer, as a redirect is none. The payment stays unknown, and a repeat posts it again.

**Cost.** A payee that accepts with a web page now gets `unknown`, and `settle` has the bank's word. A portal that answers with an empty 200 still cannot be told from a payee, except by HTTPS.

**Test.** `a_captive_portals_page_is_no_acceptance`.
