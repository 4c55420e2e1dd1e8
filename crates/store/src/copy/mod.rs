//! Copying slots between stores, which serves for moves, rebuilds and repairs alike.

mod fetcher;
mod gleaner;
mod peers;
mod server;

pub(crate) use fetcher::Fetcher;
pub(crate) use gleaner::Gleaner;
pub(crate) use peers::Peers;
pub(crate) use server::Server;

pub(crate) fn encode(value: &impl borsh::BorshSerialize) -> bytes::Bytes {
    borsh::to_vec(value).expect("it fits in memory").into()
}
