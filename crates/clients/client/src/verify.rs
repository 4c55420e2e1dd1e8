//! Reading and checking what the bank has signed, without the bank.

use tallow_cashu::treasury::Statement;
use tallow_cashu::{Point, Successor};
use tallow_curve::schnorr;

/// The last of the keys, if each after the `trusted` one is signed by the one before it.
pub fn latest_key(trusted: &Point, successors: &[Successor]) -> Option<Point> {
    let known = successors.iter().position(|it| it.key == *trusted).map_or(0, |index| index + 1);
    successors[known..].iter().try_fold(*trusted, |key, next| {
        schnorr::verify(&key.0, &Successor::digest(&next.key).0, &next.signature.0).then_some(next.key)
    })
}

/// Reads what `tallow statement` printed as JSON or CSV. It checks no signature.
pub fn read_statements(bytes: &[u8]) -> Result<Vec<Statement>, String> {
    let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8; save it in that encoding")?;
    let text = text.trim_start_matches('\u{feff}').trim();
    if text.starts_with('[') {
        return serde_json::from_str(text).map_err(|error| error.to_string());
    }
    let days = csv::Reader::from_reader(text.as_bytes()).deserialize().collect::<Result<_, _>>();
    days.map_err(|error| format!("it is not as `tallow statement --json` or `--csv` printed it: {error}"))
}
