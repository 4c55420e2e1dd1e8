//! A note in the machine's memory that lets a restarted process prove that its disk is current.
//!
//! It names the last frame that was synced, and is rewritten after each sync, before anything that relies on the
//! sync is sent. It dies with the machine, so no backup or disk image holds a copy. A disk that ends at the
//! marker's frame (or at the next, if the process died between the sync and the note) has lost nothing.

use super::frame::{FrameEnd, seal, unseal};
use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::ErrorKind;
use std::sync::Arc;
use tallow_disk::{Disk, File};
use tallow_protocol::message::peer::LogId;
use tallow_protocol::{Fingerprint, NodeId};

const NAME: &str = "marker";
const VERSION: u32 = 2;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Note {
    pub synced: FrameEnd,
    /// How far the log reached.
    pub reach: LogId,
    /// Whether the process had finished rejoining. If not, a second restart must not make an old disk look good.
    pub trusted: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Marker {
    file: Arc<dyn File>,
    owner: (u32, Fingerprint, NodeId),
}

impl Marker {
    /// Also returns the note that this node's last process on this machine left. Any other vouches for nothing.
    pub fn open(memory: &dyn Disk, bank: Fingerprint, node: NodeId) -> Result<(Self, Option<Note>), Error> {
        let file = match memory.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => memory.create(NAME),
            other => other,
        };
        let marker = Self { file: file.map_err(Error::Marker)?, owner: (VERSION, bank, node) };
        let found = unseal::<((u32, Fingerprint, NodeId), Note)>(&marker.file.read_all().map_err(Error::Marker)?);
        let note = found.filter(|(owner, _)| *owner == marker.owner).map(|(_, note)| note);
        if note.is_none() {
            marker.file.set_size(0).map_err(Error::Marker)?;
        }
        Ok((marker, note))
    }

    /// A failure must stop the process: a stale note would vouch for a disk that was rolled back to it.
    pub fn write(&self, note: Note) -> Result<(), Error> {
        self.file.write_at(&seal(&(self.owner, note)), 0).map_err(Error::Marker)
    }
}
