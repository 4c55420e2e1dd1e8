//! The bank's public server: HTTP/1.1 and HTTP/2, plain or over TLS, in front of [`tallow_gateway`].
//!
//! One thread accepts connections and gives each to the worker that has fewest. A worker is a thread with its own
//! gateway and its own connections to the signers, so a request never crosses threads and takes no lock.
//!
//! A worker charges each client for the memory (`memory`) and the time (`rounds`) that it takes.

mod accept;
mod callers;
mod connection;
mod exchange;
mod front;
mod handshake;
mod limits;
mod memory;
mod meter;
mod reply;
mod rounds;
mod server;
mod socket;
mod streams;
mod tls;
mod worker;

pub use limits::Limits;
pub use server::{Config, serve};
pub use tls::{Tls, TlsError};
