# kb-8: a rollback that nobody in reach remembers, with kb-9 and kb-17

**Found by** a reader of the manual and the journal (a model).

**Open.** Without an archive, a coin clears twice after a wrong `--disks-are-current` (kb-8), or when a machine is resumed from an image while the other that knew
is silent (kb-9). A lost melt is paid twice (kb-17).

**Why kb-8 and kb-9 have no fix.** Take two runs. In one, some machines stop or pause at a moment, and go on later. In the other they are copied at that moment, a coin is
spent, and the copies are put back. Every disk, memory and clock in reach is the same in both. The first run must clear that coin, since the bank promises to outlast
a power cut and the loss of a zone. So the second clears it too. Only a witness outside those machines can tell them apart, and the archive is that witness.

**Why kb-17 has none in the bank.** The core system is such a witness, but it knows a payout's number and amount, and not its coins. So `recover` can name the lost
numbers, and does. It cannot know which coins to refuse. Giving the core system each melt's serials, and having it send them back, would be a second archive that
every core system must implement. That was not built.

**Tests.** These are expected to fail: `backups_that_an_operator_wrongly_calls_current_free_no_coin`,
`without_an_archive_a_machine_that_is_resumed_from_an_image_waits_too`, `without_an_archive_a_lost_melt_is_not_paid_again`.
