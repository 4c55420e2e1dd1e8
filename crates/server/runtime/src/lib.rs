//! Drives a [`Machine`](tallow_protocol::Machine) on real sockets, clocks and threads.
//!
//! A [`Driver`] and its sockets share one thread, so a message goes from the kernel to the machine and back without
//! waking another. Other tasks on that thread reach the machine through a [`Handle`], and other threads through a
//! [`Remote`].
//!
//! ```no_run
//! # use tallow_protocol::{Context, Halt, Machine};
//! # use tallow_runtime::{Driver, Settings, block_on, new_context};
//! # fn run<M: Machine + 'static>(settings: Settings, build: fn(&mut Context<M::Job>) -> M) -> std::io::Result<Halt> {
//! let mut cx = new_context();
//! let machine = build(&mut cx);
//! let driver = Driver::new(machine, cx, settings);
//! block_on(driver.run())
//! # }
//! ```

mod certificate;
mod clocks;
mod credentials;
mod driver;
mod gather;
pub mod monitor;
mod pace;
mod pool;
pub mod process;
mod prometheus;
mod remote;
mod settings;
mod spare;
mod starvation;
mod switching;
mod transport;
pub mod web;

pub use certificate::{Authority, Identity, KeyedCertificate, list_authorities, parse_authorities};
pub use clocks::BOOT_ID;
pub use credentials::{Credentials, CredentialsError};
pub use driver::{Driver, Handle, block_on, block_on_with, new_context};
pub use gather::Gather;
pub use pace::Pace;
pub use prometheus::Exposition;
pub use remote::{Remote, Report};
pub use settings::Settings;
pub use spare::Spare;
pub use switching::{Summons, Switching};
pub use transport::{Rejection, VersionConflict, has_only_ipv6, identify, listen, wire_version};
