# url-1: a password in the bank's URL was handed to strangers

**Found by** a tester who tried other projects' bugs on Tallow (a model). Every release up to 0.4.0 has it.

**How it showed.** `init --url http://till:PASSWORD@host` worked, and sent Basic authentication. The password was then in every token, invoice and connection error.

**Cause.** One string was both where to connect and what to publish.

**Fix.** `Client` keeps the given URL in a `Route`, whose `Debug` and errors leave out the user and password, and gives out only `public_url`. So the wallet, `issue` and `load` cannot publish it by mistake.
A password with a comma or a slash splits into things that are no URL, so no URL is quoted in that error if any has an `@`. The import of an old folder strips the stored URL.
Tokens and invoices that are already out still hold the password: change it.

**Cost.** A payee's stock wallet no longer learns the password from a token, and must be given it.

**Test.** `a_password_in_the_url_goes_to_the_bank_and_nowhere_else`.
