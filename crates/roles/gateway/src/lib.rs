//! The gateway's logic: the bank's public API, from a request's bytes to a response's. Nothing here does IO.
//!
//! A [`Gateway`] is a [`Machine`](tallow_protocol::Machine) with a second face. Its driver passes each client request
//! to [`Gateway::request`] as it would an event, and after each `flush` takes the finished ones from
//! [`Gateway::poll_response`].
//!
//! A request is routed (`route`), parsed (`parse`), joined with any identical one (`calls`), queued and sent to a
//! signer (`dispatch`), and its outcome is rendered (`render`). The gateway decides nothing about money. Its only
//! refusals are of requests that cannot be read, and whatever else goes wrong is a 503.

mod api;
mod batches;
mod calls;
mod credit;
mod dispatch;
mod fair;
mod gateway;
mod numbered;
mod pages;
mod parse;
mod render;
mod roster;
mod route;
mod screen;
mod stats;
mod watch;

pub use api::{Answer, BANK_QUERY, Caller, HOLD_MAX, Request, Response, Ticket};
pub use credit::Credits;
pub use fair::{FairQueue, Holding, Place, take_from_largest};
pub use gateway::Gateway;
pub use numbered::Numbered;
pub use watch::{SOCKET_MESSAGE_BYTES_MAX, SocketId, SocketMessage};
