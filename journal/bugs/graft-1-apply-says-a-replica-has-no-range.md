# graft-1: during healing, `apply` says that the dead store has no range

**Found by** a model that tested a bank of real processes.

**How it showed.** A spare had not yet copied a dead store's ranges, and `apply` said that the store "is down and has no range". Its disk was still its zone's only copy, and an operator might have wiped it.

**Cause.** `apply` looked at what the store would hold once the moves were done.

**Fix.** While the store is a replica, `apply` says that its ranges have not been taken over, and to keep its disk. It still ends with "The bank matches bank.toml", since the members do, and it leaves a healing zone alone.

**Test.** `a_lost_store_has_its_ranges_until_the_copy_is_done`.
