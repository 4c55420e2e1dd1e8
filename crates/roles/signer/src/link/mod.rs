//! The signer's conversations with stores and sequencers. Each batches what tasks ask for, and asks again, or
//! elsewhere, until there is an answer.

mod backlog;
mod claims;
mod commits;
mod coverage;
mod distances;
mod follower;
mod marks;
mod outside;
mod payouts;
mod read_indexes;
mod reads;
mod rounds;
mod route;
mod stores;
#[cfg(test)]
mod tests;

pub(crate) use claims::Claims;
pub(crate) use coverage::Coverage;
pub(crate) use follower::Follower;
pub(crate) use marks::Marks;
pub(crate) use outside::{Outside, moves_outside_money};
pub(crate) use payouts::Payouts;
pub(crate) use read_indexes::ReadIndexes;
pub(crate) use reads::Reads;
pub(crate) use rounds::Query;

/// Where a run of ids starts. An answer meant for an earlier process of the signer then matches nothing.
fn first_id(random: &mut fastrand::Rng) -> u64 {
    random.u64(..1 << 62)
}
