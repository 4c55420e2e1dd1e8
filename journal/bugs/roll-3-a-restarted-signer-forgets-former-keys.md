# roll-3: a replaced treasury key came back, although every running signer had the new one

- **Found by** a tester of the new recovery (a model), on real processes. It is open.
- **How it showed.** The key was rotated once before the backups and once after, and the signers were later restarted in turn. All but the signers was restored. `recover --accept-loss` listed no change, and the replaced key issued money. It did print its general advice to run `rotate` again. Without the restarts, the new key stayed.
- **Cause.** A signer's `former_keys` is only in memory, so after a restart it has seen only the bank's first list replaced. `later_keys` then passes over its keys, and says nothing.
- **Made by** 64e76291, the fix of glean-1, whose journal names this as a cost. d0c48d0f keeps the new key.
- **Left to try.** Count a signer without `former_keys` if its mark is in the very term of the kept copy's head, and past it. At least `recover` could say that some signer knows other keys.
- **Test.** `a_second_rotation_that_only_a_restarted_signer_knows_of_is_kept`. It makes up the signer's answer, so it would not notice a fix that saves `former_keys`.
