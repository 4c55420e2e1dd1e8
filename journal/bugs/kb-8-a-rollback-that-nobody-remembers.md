# kb-8: a rollback that nobody in reach remembers, with kb-9 and kb-17

**Found by** a reader of the manual and the journal (a model).

**No fix exists, but a real bank now has an archive.** Without one, a coin clears twice after a wrong `--disks-are-current` (kb-8), or when a machine is resumed from an image while the other that knew
is silent (kb-9). A lost melt is paid twice (kb-17).

**Why kb-8 and kb-9 have no fix.** Take two runs. In one, some machines stop or pause at a moment, and go on later. In the other they are copied at that moment, a coin is
spent, and the copies are put back. Every disk, memory and clock in reach is the same in both. The first run must clear that coin, since the bank promises to outlast
a power cut and the loss of a zone. So the second clears it too. Only a witness outside those machines can tell them apart, and the archive is that witness.

**What an archive leaves.** It exposes every spend that it holds, once it is read. The same two runs remain for the spends of its lag, which `at_risk = 0` makes none, and for an operator who gives `--without archive`.
Both runs break the assumption in [the promises](../../docs/promises.md#what-cannot-be-detected) that somebody in reach remembers what a disk has lost.

**Why kb-17 has none in the bank.** Take two runs in which payout 7 is paid, and every disk then goes back to before it. Its melt spent coin A in one run, and coin B of the same value in the other.
The disks and the core system's records are equal. Each run must clear the coin that it never melted, so each clears both.
The core system is a witness outside the machines, but it knows a payout's number and amount, and not its coins. So `recover` can name the lost
numbers, and does. It cannot know which coins to refuse. Giving the core system each melt's serials, and having it send them back, would be a second archive that
every core system must implement. A real bank has the first one, and gives the core system no payout before the archive holds its melt.

**Tests.** These are expected to fail: `backups_that_an_operator_wrongly_calls_current_free_no_coin`,
`without_an_archive_a_machine_that_is_resumed_from_an_image_waits_too`, `without_an_archive_a_lost_melt_is_not_paid_again`.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Use wallets as witnesses.** A receipt proves a lost spend, but the holder who spends again will not show it, and nobody else need call in time.
- **Use the clocks,** since a restore takes longer than the backup's age. So does a power cut.
- **For kb-17, have the core system pay each quote once.** It does, which stops a retry. The same coins under a new quote are a new payout.

**Verdict:** it stands. Each case breaks the assumption that somebody in reach remembers.
