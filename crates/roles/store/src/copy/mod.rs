//! Copying slots between stores, which serves for moves, rebuilds and repairs alike.

mod backfiller;
mod download;
mod fetcher;
mod peers;
mod refill;
mod rejoin;
mod server;
mod stride;

pub(crate) use backfiller::Backfiller;
pub(crate) use fetcher::Fetcher;
pub(crate) use peers::Peers;
pub(crate) use refill::{Reading, Refill, Refilled};
pub(crate) use rejoin::{Rejoin, Verdict};
pub(crate) use server::Server;

pub(crate) fn encode(value: &impl borsh::BorshSerialize) -> bytes::Bytes {
    borsh::to_vec(value).expect("it fits in memory").into()
}
