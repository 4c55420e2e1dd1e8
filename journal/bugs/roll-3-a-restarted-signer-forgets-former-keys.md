# roll-3: a replaced treasury key came back, although every running signer had the new one

- **Found by** a tester of the new recovery (a model), on real processes.
- **How it showed.** The key was rotated once before the backups and once after, and the signers were later restarted in turn. All but the signers was restored. `recover --accept-loss` listed no change, and the replaced key issued money. It did print its general advice to run `rotate` again. Without the restarts, the new key stayed.
- **Cause.** A signer's `former_keys` is only in memory, so after a restart it has seen only the bank's first list replaced. `later_keys` then passes over its keys, and says nothing.
- **Made by** 64e76291, the fix of glean-1, whose journal names this as a cost. d0c48d0f keeps the new key.
- **Turned down.** Counting a signer whose mark is in the term of the kept copy's head: a backup of stopped nodes is followed by a new term. Saving `former_keys`: a signer that is newer than the backups' key still lacks it.
- **Why the new key cannot simply be kept.** Keys have no order. A restarted signer on a fork from before the backups' key gives the same answer, and then its own key is the replaced one (glean-1).
- **Fix.** A signer's keys count if it has seen the kept ones replaced, and are passed over if they are the bank's first. Otherwise only the keys that both have stay, which is none, and `recover` says to run `rotate treasury`.
  Freezes are now taken from every later view. By reading, a fork with a higher version could hide one.
- **Cost.** In that case the treasury can do nothing until that command, which the manual asks for anyway.
- **Tests.** `no_key_comes_back_that_a_restarted_signer_may_have_seen_replaced` replaces the marked test, which demanded the signer's key in both of those cases. `a_fork_with_a_higher_version_hides_no_freeze_that_another_signer_knows_of`.
