//! Containers that keep the state of neighbouring tasks together in memory.
//!
//! A batch's tasks take each step in the order in which they came, by when cryptography has pushed them out of the
//! cache. The processor fetches ahead through one stretch of memory, but it waits for each scattered allocation.

use smallvec::SmallVec;
use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

/// A task's list, which needs no allocation in a payment of one coin.
pub(crate) type Few<T> = SmallVec<[T; 2]>;

/// Collects `count` results with at most one allocation. `collect` hides their number, and so grows the list in steps.
pub(crate) fn try_collect<T, E>(count: usize, results: impl Iterator<Item = Result<T, E>>) -> Result<Few<T>, E> {
    let mut items = Few::with_capacity(count);
    for result in results {
        items.push(result?);
    }
    Ok(items)
}

/// A map from ids that we count out ourselves. Consecutive ids get consecutive places.
pub(crate) type ById<V> = HashMap<u64, V, BuildHasherDefault<InOrder>>;

/// The standard map places a key by the low bits of its hash, and tells neighbours apart by the top seven.
#[derive(Default)]
pub(crate) struct InOrder(u64);

impl Hasher for InOrder {
    fn write(&mut self, _: &[u8]) {
        unreachable!("an id is one number")
    }

    fn write_u64(&mut self, id: u64) {
        self.0 = id ^ (id << 57);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
