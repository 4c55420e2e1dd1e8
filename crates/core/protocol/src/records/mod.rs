//! The facts that stores keep, and the epochs without keys under which some are filed.

pub mod deposits;
pub mod displaced;
pub(crate) mod record;
pub(crate) mod reserved;
pub(crate) mod sales;
pub(crate) mod slots;
pub(crate) mod totals;
pub mod witness;
