# kiosk-12, trail-34: `add-shop` pinned any gateway's bank, and could lose its words

Found by a tester of the merchant's server and one of open leads (models).

**How it showed.** With gateways of two banks, some shops named one bank and took the other's money. With a full disk for its
output, the command failed and left a shop whose words nobody had.

**Cause.** It pinned the key of whichever gateway the client drew. It saved the shop before it printed.

**Fix.** It asks every gateway, by the function that `gateways` uses. New words are printed before their shop is added. A name that is
taken is found first, so that this mistake still prints nothing.

**Cost.** `add-shop` fails while a listed gateway is down. If it fails after printing, the words belong to no shop.

**Tests.** `a_shop_is_not_added_with_gateways_of_two_banks` and `a_shop_whose_words_could_not_be_printed_is_not_added`.
