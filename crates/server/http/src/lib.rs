//! The bank's public server: HTTP/1.1 and HTTP/2, plain or over TLS, in front of [`tallow_gateway`].
//!
//! One thread accepts connections and gives each to the worker that has fewest, among those with memory to spare. A
//! worker is a thread with its own gateway and its own connections to the signers, so a request never crosses threads
//! and takes no lock.
//!
//! A worker runs each connection as one of its `tasks`. It shares out its time by the `lines`, and its memory by the
//! order of `eviction`.

mod accept;
mod account;
mod backlog;
mod callers;
mod connection;
mod eviction;
mod exchange;
mod frames;
mod front;
mod handover;
mod health;
mod http1;
mod http2;
mod limits;
mod lines;
mod meter;
mod nap;
mod poller;
mod prefetch;
mod reply;
mod server;
mod socket;
mod tasks;
mod tls;
mod worker;

pub use exchange::{BodyError, Head};
pub use handover::Handover;
pub use http1::{HeadError, Http1Head, Parser};
pub use limits::Limits;
pub use server::{Config, serve, serve_with};
pub use tls::{Tls, TlsError};
