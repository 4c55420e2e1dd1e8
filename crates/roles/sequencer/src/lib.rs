//! The sequencer: one voter of the Raft group that orders every spend.
//!
//! [`Sequencer`] is a [`Machine`](tallow_protocol::Machine), so the server and the simulator run the same code.
//! A bank's first voters are made once with [`create`]; every start goes through [`Sequencer::open`].
//!
//! | Module | Job |
//! |---|---|
//! | `log` | The entries, in memory and in checksummed files; recovery; the marker |
//! | `group` | Raft around that log: elections, incarnations, the rules for a disk that may be old, and generations |
//! | `state` | What the committed entries add up to |
//! | `leader` | Claims, read indexes and log time |
//! | `feed` | The committed log, pushed to stores |
//! | `shipper` | The committed log, written to the archive and compared with it |
//! | `local_follower` | What a follower answers for a distant leader |
//! | `trim` | How much of the log the stores still need |
//! | `healer` | Giving the ranges of a dead store to others |
//! | `holdings` | What the log has to give to a recovery |
//! | `orders` | What operators can ask |

mod archive_clock;
mod attribution;
mod books_alarm;
mod config;
mod error;
mod feed;
mod gathering;
mod group;
mod healer;
mod health;
mod holdings;
mod introductions;
mod job;
mod leader;
mod local_follower;
mod log;
mod orders;
mod packed;
mod relay;
mod sequencer;
mod shipper;
mod stall;
mod state;
mod trim;
mod voters;

pub use config::Config;
pub use error::Error;
pub use job::{Done, Job};
pub use log::{Backup, create};
pub use sequencer::Sequencer;

type Context = tallow_protocol::Context<Job>;

fn encode<T: borsh::BorshSerialize>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("our own values can be encoded")
}
