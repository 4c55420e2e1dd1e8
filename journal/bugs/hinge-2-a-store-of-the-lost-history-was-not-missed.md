# hinge-2: a store that came and went in the lost history was not named as missed

- **Found by** a tester of the recovery's fixes (a model), on real processes.
- **How it showed.** A store joined after the other zones' backups, and was replaced. Its own backup had 20 later spends. `recover` did not name it, took `--accept-loss 0`, and those coins cleared again.
- **Cause.** A removed store counted as missed only where the sources lacked something that the chosen books count, and never if a log went on. Backups that agree lack nothing by their own books.
- **Fix.** While history may be lost, every silent store that joined after the chosen copy and has been removed is missed, whatever the recovery starts from.
- **Cost.** Such a recovery needs that backup, or an amount above 0.
- **Test.** `a_store_that_came_and_went_in_lost_history_is_missed_though_the_backups_agree`.
