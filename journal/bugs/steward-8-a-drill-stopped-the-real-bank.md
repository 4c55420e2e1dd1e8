# steward-8: a restore drill stopped the real bank

- **Found by** a tester who rehearsed a restore beside a running bank.
- **How it showed.** The real bank stopped with "history lost", and `recover` demanded `--accept-loss`. No node of the drill had reached it. Either `apply` had run while one machine of the drill was down, or the core system had called the drill and then the real bank from one `treasury/`.
- **Cause.** A drill has the real keys and a later generation, so each of its marks proves to the real bank that it has gone back. `apply` showed the folder's mark to the old address of a moved node, and the treasury showed its own.
- **Fix.** No mark leaves a drill: its signers refuse to give one, so every treasury command is refused, and no command saves one in `admin/`. The look at old addresses shows no mark at all, which also covers a restore without `--drill`.
- **Tests.** `a_drill_gives_the_treasury_no_mark`, and the end of `a_drill_answers_retries_and_signs_no_new_coin_whatever_its_operator_does`. Only the tester's script covers the look at old addresses.
- **Cost.** A drill cannot rehearse the reading of feeds. A restore without `--drill` is a real bank, whose marks must stop the old one.
