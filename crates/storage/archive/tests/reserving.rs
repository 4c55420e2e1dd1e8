//! An operator's first object in a place to which a leader writes already.

#![allow(clippy::unwrap_used)]

use bytes::Bytes;
use std::io;
use std::sync::Arc;
use tallow_archive::{Archive, Bucket, SimBucket, TipState};

/// A bucket in which a leader takes each number first.
#[derive(Debug)]
struct Busy(SimBucket);

impl Bucket for Busy {
    fn url(&self) -> &str {
        self.0.url()
    }

    fn create(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        let archive = self.0.archive();
        archive.append(&archive.tip().unwrap(), TipState::default(), Vec::new(), None).unwrap();
        self.0.create(name, bytes)
    }

    fn read(&self, names: &[String]) -> io::Result<Vec<Option<Bytes>>> {
        self.0.read(names)
    }

    fn read_start(&self, name: &str, length: usize) -> io::Result<Option<Bytes>> {
        self.0.read_start(name, length)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

/// attic-2
#[test]
fn a_busy_bank_can_move_to_another_name_of_its_own_bucket() {
    let alias = Archive::new(Arc::new(Busy(SimBucket::new())), SimBucket::key());
    alias.reserve().unwrap();
    assert!(alias.begin_anew(Default::default()).is_err(), "an offer that was never written passed for made");
}
