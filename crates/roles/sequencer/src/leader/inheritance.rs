//! What a new leader takes over from the end of its log: the writes that its predecessor remembered.
//!
//! Without them it would send back every claim read before its first entry. A signer whose store follows a far sequencer,
//! or the deposed leader, would then wait another round trip or two for a position that says nothing new.

use super::recent::{Recent, Table};
use crate::log::{self, Log};
use crate::packed::{self, Unpacked};
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::{Command, Key, Position};

/// How much of the log is read, which takes a few milliseconds.
const BYTES_MAX: usize = 4 << 20;
const ENTRIES_MAX: usize = 4096;

/// A table of every write after some position, and that position. Claims that were read earlier must be sent back.
pub(super) fn inherit(table: Table, log: &Log) -> (Recent, Position) {
    let last = log.last().position;
    let earliest = log.first_hashed().max(last.saturating_sub(ENTRIES_MAX as u64));
    let (entries, mut bytes): (Vec<_>, _) = (log.entries_after(earliest).collect(), 0);
    let fits = |entry: &&&LogEntry| {
        bytes += log::weight(entry);
        bytes <= BYTES_MAX && leaves_reads_valid(&entry.payload)
    };
    let floor = last - entries.iter().rev().take_while(fits).count() as u64;
    let mut recent = Recent::new(table, floor);
    for (entry, position) in log.entries_after(floor).zip(floor + 1..) {
        if let Payload::Entry(bytes) = &entry.payload {
            packed::unpack(position, bytes, |write| recent.record(&Key(*write.key), position))
                .expect("it has been applied");
        }
    }
    (recent, floor)
}

/// Whether a read from before this entry still holds after it, for every key that the entry does not write.
fn leaves_reads_valid(payload: &Payload) -> bool {
    match payload {
        Payload::Opening(_) | Payload::Membership(_) => true,
        Payload::Empty | Payload::Recovery(_) => false,
        Payload::Entry(bytes) if packed::is_claims(bytes) => true,
        Payload::Entry(bytes) => {
            let command = packed::unpack(0, bytes, |_| {});
            matches!(command, Ok(Unpacked::Command(Command::Time(_) | Command::Timekeeping(_))))
        }
    }
}
