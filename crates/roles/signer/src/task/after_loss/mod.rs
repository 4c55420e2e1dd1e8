//! What a signer does to notice a loss of records, and to repair what the loss tore.

pub(super) mod deposit_sums;
pub(super) mod mark;
pub(super) mod mending;
pub(super) mod rivals;
