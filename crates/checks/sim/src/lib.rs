//! A deterministic simulator for the whole bank.
//!
//! It runs the real gateway, signer, sequencer, store and admin machines, with real cryptography and real message
//! encoding, in one thread. The network, the disks, the job pools and the clocks are simulated, and every choice
//! comes from one seed, so a seed replays its run exactly.
//!
//! | Part | Job |
//! |---|---|
//! | [`Setup`] | Draws a bank's shape, sizes and weather from the seed. |
//! | [`World`] | The nodes, and all that lies between them. |
//! | `faults` | Breaks things, and plays the operator. |
//! | `observer` | Rebuilds the committed log from the wire, and checks what nodes tell each other against it. |
//! | [`Scenario`] | The clients. [`Crowd`] is the standard one, and judges the promises from what it was told. [`Market`] runs real wallets. |
//! | [`run`] | Takes a world through each [`Phase`], then audits it. |
//! | [`Trial`] | A run of another kind, which times the bank under load. |
//!
//! ```
//! let report = tallow_sim::run(1, tallow_sim::Crowd::new);
//! assert_eq!(report.violation, None);
//! ```

mod crowd;
mod dice;
mod distances;
mod faults;
mod load;
mod market;
mod observer;
mod report;
mod run;
mod setup;
mod world;

pub use crowd::Crowd;
pub use dice::Dice;
pub use distances::Distances;
pub use faults::Disaster;
pub use load::Trial;
pub use market::Market;
pub use observer::{Committed, Log};
pub use report::{Breach, Coverage, Report, Violation};
pub use run::{Phase, Scenario, run, run_with};
pub use setup::{Setup, Weather};
pub use world::{Call, CallId, ClientEvent, World};
