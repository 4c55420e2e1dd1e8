//! The bank's nodes: who they are, what each holds, and who may act on them.

pub(crate) mod access;
pub(crate) mod controls;
pub(crate) mod incarnation;
pub(crate) mod member;
pub(crate) mod placement;
pub(crate) mod registry;
pub(crate) mod stoppage;
pub(crate) mod view;
pub(crate) mod zone;
