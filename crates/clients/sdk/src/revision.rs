//! The value of the row [`REVISION`](crate::REVISION), which vouches for all the others.
//!
//! A row's own checksum cannot show that it is missing, or that it is an old version. A coin that is missing leaves no other
//! sign, so the revision holds the sum of all rows' checksums: `sum:SUM:RANDOM`, in hex.

use crate::row_text::stored_checksum;
use std::collections::BTreeMap;
use tallow_wallet::random;

/// Release 0.7.0 wrote only the random letters.
const RANDOM_LETTERS: usize = 32;

/// The checksums of the rows that the host has.
#[derive(Default)]
pub struct Checksums {
    by_name: BTreeMap<String, u32>,
    sum: u64,
}

impl Checksums {
    /// Takes in a row as it is stored. `None` deletes it.
    pub fn note(&mut self, name: &str, value: Option<&str>) {
        let new = value.and_then(stored_checksum);
        let old = match new {
            Some(checksum) => self.by_name.insert(name.into(), checksum),
            None => self.by_name.remove(name),
        };
        self.sum = self.sum + u64::from(new.unwrap_or(0)) - u64::from(old.unwrap_or(0));
    }

    /// A revision for these rows that has never been used.
    pub fn new_revision(&self) -> String {
        self.prefix() + &const_hex::encode(&random()[..RANDOM_LETTERS / 2])
    }

    /// Whether these are the rows with which a revision was written, as far as it says.
    pub fn fit(&self, revision: &str) -> bool {
        let random = revision.strip_prefix(&self.prefix()).unwrap_or(revision);
        random.len() == RANDOM_LETTERS && random.bytes().all(|letter| letter.is_ascii_hexdigit())
    }

    fn prefix(&self) -> String {
        format!("sum:{:x}:", self.sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::row_text::encode;

    fn of(rows: &[(u8, Option<&str>)]) -> Checksums {
        let mut checksums = Checksums::default();
        for (key, json) in rows {
            let (name, value) = encode((vec![*key], json.map(Into::into)), None);
            checksums.note(&name, value.as_deref());
        }
        checksums
    }

    #[test]
    fn a_revision_fits_only_the_rows_that_its_writes_have_left() {
        let revision = of(&[(1, Some("1")), (2, Some("2")), (3, Some("3")), (1, Some("4")), (3, None)]).new_revision();
        assert!(of(&[(2, Some("2")), (1, Some("4"))]).fit(&revision));
        assert!(!of(&[(1, Some("4"))]).fit(&revision));
        assert!(!of(&[(1, Some("1")), (2, Some("2"))]).fit(&revision));
        assert!(!of(&[(1, Some("4")), (2, Some("2")), (3, Some("3"))]).fit(&revision));
    }

    #[test]
    fn no_part_of_a_revision_passes_for_one_of_release_0_7_0() {
        let (revision, other) = (of(&[(1, Some("1"))]).new_revision(), of(&[(2, Some("2"))]));
        assert!(other.fit(&"5a".repeat(16)));
        assert!((0..=revision.len()).all(|length| !other.fit(&revision[..length])));
    }
}
