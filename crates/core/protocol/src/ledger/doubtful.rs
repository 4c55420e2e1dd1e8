//! The payouts that a loss has left in doubt.

use crate::{Doubtful, Ledger, Numbers, Payouts};

impl Ledger {
    /// The payouts that an unknown loss would make doubtful, if the lost history surely had the same up to `shared`.
    ///
    /// `forks` are the books of the other histories whose records are kept. The coins that were melted there may stay spent,
    /// so what those books have not settled is owed here too.
    pub fn newly_doubtful_payouts(&self, shared: u64, forks: &[Payouts]) -> Doubtful {
        let (payouts, mut new) = (&self.payouts, Doubtful::default());
        new.own = payouts.given().after(shared.min(payouts.acknowledged).max(payouts.settled()));
        for fork in forks {
            new.owed_at_most = new.owed_at_most.max(fork.owed_value());
            new.foreign.insert_all(&fork.given().after(fork.settled()));
            new.foreign.insert_all(&fork.doubtful.numbers());
            new.unfiled.extend(fork.unfiled.iter().chain(&fork.doubtful.unfiled).cloned());
        }
        new.unfiled.sort_by_cached_key(|(number, quote)| (*number, quote.digest()));
        new.unfiled.dedup();
        let added = |before: &Numbers, new: &Numbers| {
            let mut all = before.clone();
            all.insert_all(new);
            all.count() - before.count()
        };
        new.count =
            added(&payouts.doubtful.own, &new.own) + added(&payouts.doubtful.foreign, &new.foreign.after(shared));
        new
    }
}
