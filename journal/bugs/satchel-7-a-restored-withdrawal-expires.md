# satchel-7: a restored wallet let a held withdrawal expire

**Found by.** A tester of the wallet (a model).

**How it showed.** After a restore from the words, the token of a withdrawal that a pause had held expired, despite a yearly
`balance`.

**Cause.** A rebuilt withdrawal has no destination, so it had the deadline of any token: the last tenth of its life.

**Fix.** Its deadline is at half its life. A repeat of `withdraw --order` after that finds it closed, with the money back.

**Test.** `the_words_take_back_a_held_withdrawal_before_it_expires`.
