//! Flow control: how much work a role takes on at a time.
//!
//! There is one rule. A stage of a request's way has room for as much work as it has finished within some horizon. So a stage that is
//! full holds about that long a queue, and one that is not doubles its room each time that work passes through. Nothing
//! is configured, and no delay is taken for a queue: the time that distance and syncs need is added to the horizon.
//!
//! A signer tells each gateway its share of the room in its [`Intake`], and the rest waits at the gateway, where it can
//! be overtaken, cancelled and shed for nothing.

pub(crate) mod bucket;
mod intake;
pub(crate) mod late;
mod minute;
pub(crate) mod priority;
mod stage;
mod window;

pub use intake::{Backlog, Charge, Intake, Lane, Rooms, THREADS_HORIZON, has_queued};
pub use minute::MinuteClock;
pub use stage::{FLOOR_MAX, Stage};
pub use window::Window;
