//! A bucket in which anyone without the key has put objects, under names that look like the archive's.
#![no_main]

use tallow_archive::{Bucket, Reader, SimBucket};
use tallow_protocol::{Generation, Slots};

libfuzzer_sys::fuzz_target!(|objects: Vec<(u8, &str, &[u8])>| {
    let bucket = SimBucket::new();
    let archive = bucket.archive();
    archive.probe().unwrap();
    let key = bucket.names()[0].replace("/probe", "");
    for (kind, name, bytes) in objects {
        let folder = ["log/000000/000", "log/000000", "bases", "pieces", "drafts", "index"][usize::from(kind % 6)];
        bucket.create(&format!("{key}/{folder}/{name}"), bytes.to_vec().into()).unwrap();
    }
    let found = archive.verify(|_| true, drop).unwrap();
    assert!(found.summary.is_none() && found.restorable.is_empty());
    let mut reader = Reader::new(Slots::ALL, found.catalogue.tip.number, None);
    while let Some(page) = reader.read(&archive).unwrap() {
        assert!(page.chunks.is_empty() && page.records.count() == 0);
    }
    archive.drafts(&found.catalogue).unwrap();
    archive.close(Generation { number: 1, nonce: 0 }).unwrap();
});
