//! The `tallow` command. The library half exists so that tests and tools can run a [`LocalBank`].

/// Stands in for the standard macro, which panics if standard error is closed or full. That would change the exit status of a
/// command that has moved money.
macro_rules! eprintln {
    ($($text:tt)*) => {
        tallow_wallet::cli::remark(&format!($($text)*))
    };
}

mod cli;
mod demo;
mod dev;
mod errors;
mod follower;
mod issue;
mod logs;
mod node;
mod operate;
mod probe;
mod setup;
mod sizing;
mod supervisor;
mod terminal;
mod treasury;
mod treasury_attempts;
mod treasury_mark;
mod treasury_minting;
mod treasury_payouts;
mod treasury_redeem;

pub use cli::Cli;
pub use dev::{Cluster, ClusterNode, LocalBank, Process};
pub use errors::main;
pub use node::memory_dir;
