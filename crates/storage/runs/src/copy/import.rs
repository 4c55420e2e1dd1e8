//! Writes a peer's chunks straight into runs, past the memtable and without merging.

use super::chunk::Batch;
use super::{Chunk, Cursor, Snapshot, Sound};
use crate::folder::Folder;
use crate::format::{NewRun, Run, RunWriter};
use crate::rows::{Place, Rows};
use crate::slots::slot_of;
use crate::{Config, Damage, Error, memtable};
use std::io;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, Positions, Record, Slots, displaced};

/// A pooling import writes the [`displaced`] records as soon as it has this many.
const DISPLACED_MAX: usize = 1 << 16;

/// A copy of some slots on its way in. Dropping it deletes what it has written.
#[derive(Debug)]
pub struct Import {
    folder: Arc<Folder>,
    config: Config,
    slots: Slots,
    cursor: Option<Cursor>,
    /// Set while a chunk is being written, and left set if that fails.
    is_broken: bool,
    /// While this is held, the engine leaves memory for the filter of the open run.
    _room: Arc<()>,
    sound: Sound,
    /// If it pools, the epochs of which it takes nothing.
    left_out: Option<Vec<EpochNumber>>,
    /// Whether it may have written a [taker](displaced::Taker) since it last paired them.
    has_new_takers: bool,
    open: Option<OpenRun>,
    imported: Imported,
}

/// What a finished import brings.
#[derive(Debug, Default)]
pub(crate) struct Imported {
    pub runs: Vec<NewRun>,
    /// What a pooling import has in their place. It reads them itself, so as to write no key twice.
    pub pooled: Vec<Arc<Run>>,
    /// The epochs that came only as tombstones.
    pub archived: Vec<EpochNumber>,
    /// The damage that it makes good.
    pub repairs: Vec<Damage>,
    /// The damage that it has found in the engine's own runs.
    pub damage_met: Vec<Damage>,
}

#[derive(Debug)]
struct OpenRun {
    writer: RunWriter,
    place: Place,
    /// From where the run starts to the slot of its latest row.
    slots: Slots,
    /// It is cut at the first new slot after this many rows.
    rows_max: u64,
}

impl Import {
    pub(crate) fn new(folder: Arc<Folder>, config: Config, slots: Slots, repairs: Vec<Damage>, room: Arc<()>) -> Self {
        let (cursor, imported) = (Some(Cursor::START), Imported { repairs, ..Imported::default() });
        Self {
            folder,
            config,
            slots,
            cursor,
            is_broken: false,
            _room: room,
            sound: Sound::default(),
            left_out: None,
            has_new_takers: false,
            open: None,
            imported,
        }
    }

    /// Has it leave out the rows that these parts hold.
    pub(crate) fn beside(mut self, sound: Sound) -> Self {
        self.sound = sound;
        self
    }

    /// Makes it a pooling import.
    pub(crate) fn pooling(mut self, left_out: &[EpochNumber]) -> Self {
        self.left_out = Some(left_out.into());
        self
    }

    /// The slots being copied.
    pub fn slots(&self) -> Slots {
        self.slots
    }

    /// Ends it with no chunk. The owner has inserted the records itself, or does without those that are damaged.
    pub fn without_chunks(mut self) -> Self {
        self.cursor = None;
        self
    }

    /// Where the next chunk must start, unless the copy is complete.
    pub fn cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// Writes the next chunk, which may come from another snapshot or peer than the last. This blocks.
    ///
    /// After [`Error::Io`] the import can never finish.
    pub fn add(&mut self, chunk: &Chunk) -> Result<(), Error> {
        chunk.check().map_err(Error::BadChunk)?;
        if chunk.slots != self.slots || Some(chunk.from) != self.cursor || self.is_broken {
            return Err(Error::BadChunk("is not the next one"));
        }
        // Epoch tables that an earlier chunk skipped as archived would be missing from this peer's tombstones too.
        if !self.imported.archived.iter().all(|epoch| chunk.archived.binary_search(epoch).is_ok()) {
            return Err(Error::BadChunk("comes from a store that is behind the last"));
        }
        self.is_broken = true;
        for batch in &chunk.batches {
            let lacking = self.sound.lacking(batch);
            self.write(lacking.as_ref().unwrap_or(batch))?;
        }
        if chunk.next.is_none() {
            self.close(self.slots.last)?;
        }
        self.imported.archived.clone_from(&chunk.archived);
        (self.cursor, self.is_broken) = (chunk.next, false);
        Ok(())
    }

    /// For a pooling import: writes a chunk of any slots and any cursor, less the rows outside its own. This blocks.
    pub fn pool_chunk(&mut self, chunk: &Chunk) -> Result<(), Error> {
        chunk.check().map_err(Error::BadChunk)?;
        if self.left_out.is_none() || self.is_broken {
            return Err(Error::BadChunk("is for an import that cannot pool it"));
        }
        self.is_broken = true;
        if Some(chunk.from) != self.cursor {
            self.close(self.slots.last)?;
        }
        for batch in &chunk.batches {
            let wanted = self.wanted(batch);
            self.write(&wanted)?;
        }
        if self.sound.displaced.len() >= DISPLACED_MAX {
            self.write_displaced()?;
        }
        (self.cursor, self.is_broken) = (chunk.next, false);
        Ok(())
    }

    /// For a pooling import: writes records that come in any order. This blocks.
    pub fn pool_records(&mut self, records: &[Record]) -> Result<(), Error> {
        self.cursor = None;
        self.pool_chunk(&self.sort(records))
    }

    /// The same, but it returns them for the owner to insert, and so will not know their keys. This blocks.
    pub fn sift_records(&mut self, records: &[Record]) -> Result<Vec<Record>, Error> {
        self.finish_pooling()?;
        let mut chunk = self.sort(records);
        chunk.batches = chunk.batches.iter().map(|batch| self.wanted(batch)).collect();
        Ok(chunk.records().collect())
    }

    fn sort(&self, records: &[Record]) -> Chunk {
        let snapshot = Snapshot::new(Arc::default(), Vec::new(), Positions::ALL, memtable::segments_of(records));
        snapshot.export(self.slots, Cursor::START, usize::MAX).expect("it reads no file")
    }

    /// The rows that a pooling import takes.
    fn wanted(&mut self, Batch { rows, rows_left }: &Batch) -> Batch {
        let (mut own, within) = (Rows::new(rows.place), self.slots.first..=self.slots.last);
        rows.iter().filter(|row| within.contains(&slot_of(row.prefix()))).for_each(|row| own.push(row));
        self.sound.note_redeemed_and_spent(&own);
        let own = Batch { rows: own, rows_left: *rows_left };
        let mut lacking = self.sound.lacking(&own).unwrap_or(own);
        if let Some(epoch_table) =
            rows.place.epoch_table().filter(|it| self.left_out.iter().any(|all| all.contains(&it.epoch)))
        {
            self.sound
                .displaced
                .extend(lacking.rows.iter().filter_map(|row| displaced::payment(&row.to_record(epoch_table))));
            lacking.rows.clear();
        }
        lacking
    }

    /// Ends the open run, and writes what stands in for the rows that were left out.
    fn write_displaced(&mut self) -> io::Result<()> {
        self.close(self.slots.last)?;
        let mut records = std::mem::take(&mut self.sound.displaced);
        records.sort_unstable_by_key(|record| (record.epoch_table(), record.key));
        records.dedup_by_key(|record| (record.epoch_table(), record.key));
        if records.is_empty() {
            return Ok(());
        }
        for batch in &self.sort(&records).batches {
            let wanted = self.wanted(batch);
            self.write(&wanted)?;
        }
        self.close(self.slots.last)
    }

    /// Completes a pooling import. This blocks.
    pub fn finish_pooling(&mut self) -> Result<(), Error> {
        self.cursor = None;
        self.write_displaced()?;
        if self.has_new_takers {
            self.sound.note_pairs_of_takers(self.slots);
            self.write_displaced()?;
            self.has_new_takers = false;
        }
        Ok(())
    }

    fn write(&mut self, Batch { rows, rows_left }: &Batch) -> io::Result<()> {
        let place = rows.place;
        self.has_new_takers |= place == Place::EpochTable(displaced::TAKERS) && !rows.is_empty();
        if self.open.as_ref().is_some_and(|open| open.place != place) {
            self.close(self.slots.last)?;
        }
        for (index, row) in rows.iter().enumerate() {
            let (slot, mut first) = (slot_of(row.prefix()), self.slots.first);
            if self.open.as_ref().is_some_and(|open| open.writer.rows() >= open.rows_max && slot > open.slots.last) {
                self.close(slot - 1)?;
                first = slot;
            }
            let open = match &mut self.open {
                Some(open) => open,
                none => {
                    let left = (*rows_left).max(rows.len() as u64) - index as u64;
                    let share = left / left.div_ceil(self.config.run_bytes.div_ceil(place.row_bytes() as u64));
                    let writer = RunWriter::create(&self.folder, &self.config, place, share)?;
                    // The count is an estimate, and a little slack saves a sliver of a run at the end.
                    none.insert(OpenRun {
                        writer,
                        place,
                        slots: Slots { first, last: slot },
                        rows_max: share + share / 32,
                    })
                }
            };
            open.slots.last = slot;
            open.writer.push(row)?;
        }
        Ok(())
    }

    fn close(&mut self, last: u16) -> io::Result<()> {
        let Some(OpenRun { writer, slots, .. }) = self.open.take() else { return Ok(()) };
        // Only the engine knows which filters fit its budget, and it cannot see these yet.
        let new = NewRun { filter: None, ..writer.finish(Slots { last, ..slots })? };
        if self.left_out.is_some() {
            let run = self.imported.pooled.push_mut(Arc::new(new.run));
            self.sound.add(run, run.summary.slots);
        } else {
            self.imported.runs.push(new);
        }
        Ok(())
    }

    pub(crate) fn into_imported(mut self) -> Imported {
        assert!(self.cursor.is_none() && self.open.is_none(), "only a complete import may be adopted");
        Imported { damage_met: std::mem::take(&mut self.sound.damage_met), ..std::mem::take(&mut self.imported) }
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        let open = self.open.iter().map(|open| open.writer.id());
        let pooled = self.imported.pooled.iter().map(|run| run.id());
        for id in self.imported.runs.iter().map(|new| new.run.id()).chain(pooled).chain(open) {
            // A file that stays behind is in no manifest, so the next start deletes it.
            _ = self.folder.remove_run(id);
        }
    }
}
