//! Files that are not part of the log: the one that will be the next segment, and those waiting to be deleted.
//!
//! Syncing a write into blocks that a file already has needs no commit of the file system's journal, so it is
//! faster and does not wait for other files. The spare is therefore a trimmed segment, or else is filled with zeros.

use super::Room;
use super::frame::Segment;
use crate::Context;
use crate::job::{Job, Work};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::Disk;

pub(super) const SPARE: &str = "spare";
pub(super) const SPARE_UNFINISHED: &str = "spare.new";
/// Zeros are synced a piece at a time, so that the log's own syncs never queue behind many of them.
const FILL_BYTES: u64 = 1 << 20;
const RETRY: Duration = Duration::from_secs(5);
/// How often the folder is listed. Old segments are not open, so nothing else would show that one is gone.
const LISTING_PERIOD: Duration = Duration::from_secs(5);
/// The same while room is scarce. Each chore measures it, and payments may be waiting for more.
const LISTING_PERIOD_TIGHT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    pub(super) spare: Spare,
    /// The sequences of segments that are to be deleted.
    pub(super) strays: Vec<u64>,
    /// As last measured, less what the log has grown since.
    free_bytes: u64,
    is_busy: bool,
    /// The last failure, and when to try again.
    failure: Option<(String, Duration)>,
    list_at: Duration,
    /// The names in the folder, until the log has been compared with them.
    pub listing: Option<Vec<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Spare {
    None,
    Ready,
    /// It is becoming a segment, and still has its name.
    Taken,
}

impl Spares {
    pub(super) fn new(disk: Arc<dyn Disk>, segment_bytes: u64, spare: Spare, strays: Vec<u64>) -> Self {
        Self {
            free_bytes: free_bytes(&*disk),
            disk,
            segment_bytes,
            spare,
            strays,
            is_busy: false,
            failure: None,
            list_at: Duration::ZERO,
            listing: None,
        }
    }

    /// Whether it can start on something.
    pub fn is_idle(&self) -> bool {
        !self.is_busy
    }

    pub fn wants_spare(&self) -> bool {
        self.spare == Spare::None
    }

    /// The spare counts as room, so that making one changes nothing.
    pub fn room(&self) -> Room {
        let spare_bytes = if self.wants_spare() { 0 } else { self.segment_bytes };
        Room::of(self.free_bytes.saturating_add(spare_bytes), self.segment_bytes)
    }

    pub(super) fn note_growth(&mut self, bytes: u64) {
        self.free_bytes = self.free_bytes.saturating_sub(bytes);
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(error, _)| error.as_str())
    }

    /// Recycles or deletes a trimmed segment.
    pub fn dispose(&mut self, segment: Segment, cx: &mut Context) {
        let recycles = self.wants_spare() && segment.bytes >= self.segment_bytes;
        self.start(if recycles { Chore::Recycle(segment.sequence) } else { Chore::Delete(segment.sequence) }, cx);
    }

    /// Deletes a stray if that is allowed, makes a spare if there is none, or lists the folder.
    pub fn tidy(&mut self, may_delete: bool, cx: &mut Context) {
        let may_fill =
            self.room() < Room::Short && self.failure.as_ref().is_none_or(|(_, retry_at)| cx.now >= *retry_at);
        if let Some(sequence) = self.strays.pop_if(|_| may_delete) {
            self.start(Chore::Delete(sequence), cx);
        } else if self.wants_spare() && may_fill {
            self.start(Chore::Fill(self.segment_bytes), cx);
        } else if cx.now >= self.list_at {
            self.list_at = cx.now + if self.room() == Room::Ample { LISTING_PERIOD } else { LISTING_PERIOD_TIGHT };
            self.start(Chore::List, cx);
        }
    }

    fn start(&mut self, chore: Chore, cx: &mut Context) {
        self.is_busy = true;
        cx.spawn(Job(Work::Tidy(Tidy { disk: self.disk.clone(), chore })));
    }

    /// A failure is only an alarm: the log can still grow into a new file, and stops the node if it cannot.
    pub fn handle_tidied(&mut self, Tidied { chore, result, free_bytes }: Tidied, cx: &Context) {
        (self.is_busy, self.free_bytes) = (false, free_bytes);
        if matches!(chore, Chore::List) {
            if self.spare == Spare::Ready && result.as_ref().is_ok_and(|names| !names.iter().any(|it| it == SPARE)) {
                self.spare = Spare::None;
            }
            return self.listing = result.ok();
        }
        self.failure = result.err().map(|error| (error.to_string(), cx.now + RETRY));
        match (self.failure(), chore) {
            (Some(error), _) => tracing::error!(?chore, error, "cannot tidy the log's folder"),
            (None, Chore::Recycle(_) | Chore::Fill(_)) => self.spare = Spare::Ready,
            (None, Chore::Delete(_) | Chore::List) => {}
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Chore {
    Recycle(u64),
    Delete(u64),
    Fill(u64),
    List,
}

/// The job of doing one chore.
#[derive(Debug)]
pub(crate) struct Tidy {
    disk: Arc<dyn Disk>,
    chore: Chore,
}

#[derive(Debug)]
pub(crate) struct Tidied {
    chore: Chore,
    /// With the names in the folder, if it was to list them.
    result: io::Result<Vec<String>>,
    free_bytes: u64,
}

impl Tidy {
    pub fn run(self) -> Tidied {
        // The newest segment's name may not be synced yet. It must outlast any file that is removed or made the spare.
        let change =
            |act: &dyn Fn() -> io::Result<()>| self.disk.sync_names().and_then(|()| act()).map(|()| Vec::new());
        let result = match self.chore {
            Chore::Recycle(sequence) => change(&|| self.make_spare(&Segment::name(sequence))),
            Chore::Delete(sequence) => change(&|| remove_if_present(&*self.disk, &Segment::name(sequence))),
            Chore::Fill(bytes) => change(&|| match self.fill(bytes) {
                Ok(()) => self.make_spare(SPARE_UNFINISHED),
                Err(error) => remove_if_present(&*self.disk, SPARE_UNFINISHED).and(Err(error)),
            }),
            Chore::List => self.disk.list(),
        };
        Tidied { chore: self.chore, result, free_bytes: free_bytes(&*self.disk) }
    }

    /// The old name must be gone for good before the contents change.
    fn make_spare(&self, name: &str) -> io::Result<()> {
        self.disk.rename(name, SPARE)?;
        self.disk.sync_names()
    }

    fn fill(&self, bytes: u64) -> io::Result<()> {
        let file = self.disk.create(SPARE_UNFINISHED)?;
        let zeros = vec![0; bytes.min(FILL_BYTES) as usize];
        for offset in (0..bytes).step_by(FILL_BYTES as usize) {
            file.write_at(&zeros[..(bytes - offset).min(FILL_BYTES) as usize], offset)?;
            file.sync()?;
        }
        // Linux caches large writes in large units, and each small write and sync would then walk all blocks of its unit.
        file.evict(0..bytes);
        Ok(())
    }
}

/// A disk that cannot tell is used until a write fails.
pub(super) fn free_bytes(disk: &dyn Disk) -> u64 {
    disk.free_bytes().unwrap_or(u64::MAX)
}

pub(super) fn remove_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
