# pocket-32, spec-2: `restore` made an empty wallet with status 0

Testers of the wallet (models) found both.

**pocket-32.** With another bank's URL in the list, `init` and `restore` pinned the key of one gateway, chosen at random.
They now ask all, and refuse keys that differ. A gateway that fails is named and passed over, since a restore must work while a
zone is down. That costs up to 10 s, and if only the other bank answers, it is still pinned. The test is
`no_wallet_is_made_for_the_gateways_of_two_banks`.

**spec-2.** Words in two columns without numbers were read along the lines, and one such order in sixteen passes the
checksum. They are now read both ways, and the reading with this wallet's mark wins. To take any reading that passes would
double the chance that a wrong word goes unnoticed. So other wallets' words are refused if they pass down the columns, and
one in sixteen of those that do run along several lines must be numbered. The test is
`columns_without_numbers_never_give_another_wallet`.
