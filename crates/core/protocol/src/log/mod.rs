//! The replicated log: its entries, their ids, and the history that they form.

pub(crate) mod changes;
pub(crate) mod claim;
pub(crate) mod entry;
pub(crate) mod history;
pub(crate) mod ids;
pub(crate) mod mark;
pub(crate) mod summary;
pub(crate) mod switch;
pub(crate) mod turnover;
