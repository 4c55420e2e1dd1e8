//! The largest request that the bank accepts.

/// Bytes in a request body.
pub const BODY_BYTES_MAX: usize = 4 << 20;
/// Inputs, outputs or serials in one request.
pub const ARRAY_ITEMS_MAX: usize = 1000;
/// Swaps in one batch.
pub const BATCH_SWAPS_MAX: usize = ARRAY_ITEMS_MAX;
/// Names of sales on one swap.
pub const SALE_NAMES_MAX: usize = 6;
/// Bytes in a coin's secret.
pub const SECRET_BYTES_MAX: usize = 1024;
/// Bytes in a coin's witness. A signature takes under twice the room of its key, so every key in a secret can sign.
pub const WITNESS_BYTES_MAX: usize = 2 * SECRET_BYTES_MAX;
/// Bytes in the name of a unit.
pub const UNIT_BYTES_MAX: usize = 16;
/// Bytes in the text of a treasury's mark. The bank's own are several times shorter.
pub const MARK_BYTES_MAX: usize = 16 << 10;
