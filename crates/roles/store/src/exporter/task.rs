//! The exporter's jobs. Each takes the state that it works on, and gives it back.

use super::writer::{Need, Writer};
use std::time::Duration;
use tallow_archive::{Archive, Base, Catalogue, Error, Flaw, Pruning, Scrub};
use tallow_protocol::{Generation, NodeId, Pool};
use tallow_runs::{Damage, Snapshot};

pub(crate) enum Task {
    Look {
        archive: Archive,
        store: NodeId,
        /// Whether the log names this archive.
        is_named: bool,
        /// If it is to prune, the store's generation, and how far it has got.
        pruning: Option<(Generation, Box<Pruning>)>,
    },
    Scrub(Archive, Box<Scrub>),
    Read(Snapshot, Box<Writer>),
    Write(Archive, Box<Writer>),
    Heartbeat(Archive, Base, u64),
}

pub(crate) enum Done {
    Looked(Result<Box<Look>, Error>, Option<Box<Pruning>>),
    Scrubbed(Result<Vec<Flaw>, Error>, Box<Scrub>),
    Read(Result<(), Damage>, Box<Writer>),
    /// With whether the base is finished.
    Written(Result<bool, Error>, Box<Writer>),
    Heartbeat,
}

pub(crate) struct Look {
    pub catalogue: Catalogue,
    /// Other stores' unfinished bases, each with its count of heartbeats.
    pub drafts: Vec<(Base, u64)>,
    /// Whether there may be more to remove. A bucket that refuses removals still gets its bases.
    pub pruned: Result<bool, Error>,
}

impl Task {
    fn archive(&self) -> Option<&Archive> {
        match self {
            Self::Look { archive, .. } | Self::Scrub(archive, _) => Some(archive),
            Self::Write(archive, _) | Self::Heartbeat(archive, ..) => Some(archive),
            Self::Read(..) => None,
        }
    }

    pub fn pool(&self) -> Pool {
        if self.archive().is_some() { Pool::Remote } else { Pool::Background }
    }

    pub fn cost(&self) -> Option<Duration> {
        self.archive()?.latency()
    }

    pub fn run(self) -> Done {
        match self {
            Self::Look { archive, store, is_named, mut pruning } => {
                Done::Looked(look(&archive, store, is_named, pruning.as_mut()), pruning.map(|(_, pruning)| pruning))
            }
            Self::Scrub(archive, mut scrub) => Done::Scrubbed(archive.scrub(&mut scrub), scrub),
            Self::Read(snapshot, mut writer) => Done::Read(writer.read(&snapshot), writer),
            Self::Write(archive, writer) if writer.need() == Need::Finish => {
                Done::Written(writer.finish(&archive).map(|()| true), writer)
            }
            Self::Write(archive, mut writer) => Done::Written(writer.exchange(&archive).map(|()| false), writer),
            Self::Heartbeat(archive, base, number) => {
                // If it fails, so do the writer's own calls, which raise the alarm.
                _ = archive.write_heartbeat(&base, number);
                Done::Heartbeat
            }
        }
    }
}

fn look(
    archive: &Archive,
    store: NodeId,
    is_named: bool,
    pruning: Option<&mut (Generation, Box<Pruning>)>,
) -> Result<Box<Look>, Error> {
    let catalogue = archive.catalogue()?;
    if is_named && catalogue.tip.number == 0 {
        return Err(Error::Emptied);
    }
    let mut drafts = archive.drafts(&catalogue)?;
    drafts.retain(|(draft, _)| draft.store != store);
    // A region that a restore has shut out removes nothing. Nor does a store that has yet to get a log, which may be a drill's.
    let pruning = pruning.filter(|(generation, _)| is_named && *generation == catalogue.tip.state.fence);
    let pruned = pruning.map_or(Ok(false), |(_, pruning)| archive.prune(&catalogue, pruning));
    Ok(Box::new(Look { catalogue, drafts, pruned }))
}
