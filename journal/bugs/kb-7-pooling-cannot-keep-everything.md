# kb-7: pooling cannot keep all of two histories

**Found by** a reader of the manual and the journal (a model).

**Open.** It has three parts. No fix was built for them; these are the reasons.

- **An answered claim that only a tail holds, and whose coins another history spent.** With no mark, the disks are the same whether the claim was answered or
  never committed. In the second case the bank may have refused it for good. Keeping it breaks that promise, and dropping it the other, so no rule is right in both.
- **The other version of a term that was written twice.** That takes a resumed image, which is [kb-9](kb-8-a-rollback-that-nobody-remembers.md).
- **Two keysets with one number.** Records and totals are filed by number, so the coins of both would share books and stages. A fix must refile one history's
  records. Numbers jump since [pool-4](pool-4-a-rival-keyset-is-stranded.md), so it takes a rotation by 0.4.0 or one chance in a million.

**Test.** `two_keysets_with_one_number_are_both_kept` is expected to fail.
