//! The bank's business: its keysets' lives, its terms, its limits and its time.

pub(crate) mod epoch;
pub(crate) mod limits;
pub(crate) mod revocation;
pub(crate) mod terms;
pub(crate) mod timekeeping;
