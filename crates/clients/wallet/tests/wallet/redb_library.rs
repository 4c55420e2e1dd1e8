//! What `src/orders/pages.rs` assumes of the redb library, beyond its documents. The library is pinned, so run these before
//! moving the pin.

use redb::{BackendError, Database, StorageBackend, TableDefinition};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

const PAGE: u64 = 4096;
const HEADER: u64 = 320;
const ROWS: TableDefinition<u32, &[u8]> = TableDefinition::new("rows");

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Read { offset: u64, bytes: u64 },
    Write { offset: u64, bytes: u64 },
    Resize(u64),
    Sync,
}

/// A file in memory that lists what redb does to it.
#[derive(Clone, Debug, Default)]
struct Spy {
    file: Arc<Mutex<Vec<u8>>>,
    calls: Arc<Mutex<Vec<Call>>>,
}

impl Spy {
    fn note(&self, call: Call) {
        self.calls.lock().unwrap().push(call);
    }

    fn take_calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.calls.lock().unwrap())
    }

    /// With no cache, so that every read shows.
    fn open(&self) -> Database {
        redb::Builder::new().set_cache_size(0).create_with_backend(self.clone()).unwrap()
    }

    /// What a kill would leave now.
    fn copy(&self) -> Self {
        Self { file: Arc::new(self.file.lock().unwrap().clone().into()), calls: Arc::default() }
    }
}

impl StorageBackend for Spy {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.lock().unwrap().len() as u64)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.note(Call::Resize(len));
        self.file.lock().unwrap().resize(len as usize, 0);
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.note(Call::Read { offset, bytes: out.len() as u64 });
        out.copy_from_slice(&self.file.lock().unwrap()[offset as usize..][..out.len()]);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.note(Call::Write { offset, bytes: data.len() as u64 });
        self.file.lock().unwrap()[offset as usize..][..data.len()].copy_from_slice(data);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.note(Call::Sync);
        Ok(())
    }
}

/// Adds, replaces and removes rows of up to three pages, in a commit of two phases as the wallet's are.
fn commit(database: &Database, round: u32) {
    let mut transaction = database.begin_write().unwrap();
    let mut table = transaction.open_table(ROWS).unwrap();
    for row in round * 20..round * 20 + 40 {
        table.insert(row % 300, &*vec![round as u8; (row * 997 % 12_000) as usize]).unwrap();
    }
    table.remove(round * 7).unwrap();
    drop(table);
    transaction.set_two_phase_commit(true);
    transaction.set_quick_repair(round % 2 == 1);
    transaction.commit().unwrap();
}

/// The calls of a database that is created, grows, and is opened again after a kill and after a clean close.
fn calls_of_a_life() -> Vec<Call> {
    let spy = Spy::default();
    let database = spy.open();
    (0..31).for_each(|round| commit(&database, round));
    let killed = spy.copy();
    commit(&killed.open(), 31);
    commit(&killed.open(), 32);
    [spy.take_calls(), killed.take_calls()].concat()
}

#[test]
fn redb_uses_320_bytes_of_its_first_page_and_all_of_every_other() {
    for call in calls_of_a_life() {
        let is_expected = match call {
            Call::Read { offset: 0, bytes } => bytes <= HEADER,
            Call::Write { offset: 0, bytes } => bytes == HEADER,
            Call::Read { offset, bytes } | Call::Write { offset, bytes } => offset % PAGE == 0 && bytes % PAGE == 0,
            Call::Resize(bytes) => bytes >= PAGE && bytes % PAGE == 0,
            Call::Sync => true,
        };
        assert!(is_expected, "{call:?}");
    }
}

/// Such a page has no checksum, and would pass for damage.
#[test]
fn redb_reads_no_page_that_it_has_not_written() {
    let (mut written, mut reads) = (BTreeSet::from([0]), 0);
    for call in calls_of_a_life() {
        match call {
            Call::Write { offset, bytes } => written.extend(offset / PAGE..(offset + bytes) / PAGE),
            Call::Resize(bytes) => written.retain(|page| *page < bytes / PAGE),
            Call::Read { offset, bytes } => {
                assert!((offset / PAGE..(offset + bytes) / PAGE).all(|page| written.contains(&page)), "{call:?}");
                reads += 1;
            }
            Call::Sync => {}
        }
    }
    assert!(reads > 100);
}

#[test]
fn redb_syncs_a_commits_pages_before_the_header_that_leads_to_them() {
    let spy = Spy::default();
    let database = spy.open();
    for round in 0..30 {
        commit(&database, round);
        let mut calls = spy.take_calls();
        calls.retain(|call| matches!(call, Call::Write { .. } | Call::Sync));
        let last_header = calls.iter().rposition(|call| matches!(call, Call::Write { offset: 0, .. })).unwrap();
        assert_eq!([calls[last_header - 1], calls[last_header + 1]], [Call::Sync; 2]);
    }
}
