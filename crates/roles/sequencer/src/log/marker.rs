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
const VERSION: u32 = 3;
/// Releases 0.2.0 and 0.3.0 wrote the same fields, but no more trust than [`Trust::Disk`].
const VERSION_WITHOUT_BANK: u32 = 2;
/// Release 0.1.0 wrote the same and a `u64`. It held no bank, so all that it trusted is of a time when the bank was clearing.
const VERSION_WITHOUT_HOLDS: u32 = 1;

/// What a marker says of a disk that ends at its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Trust {
    /// The process had not finished rejoining, and a second restart must not make an old disk look good.
    None,
    /// The disk holds all that this node has promised.
    Disk,
    /// It does, and the node [vouches](tallow_protocol::message::peer::Report::vouches) for the bank too.
    Bank,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Note {
    pub synced: FrameEnd,
    /// How far the log reached.
    pub reach: LogId,
    pub trust: Trust,
}

/// The format's version, the bank and the node.
type Owner = (u32, Fingerprint, NodeId);

#[derive(Clone, Debug)]
pub(super) struct Marker {
    /// Absent if this process leaves no note.
    file: Option<Arc<dyn File>>,
    owner: Owner,
}

impl Marker {
    /// Also returns the note that this node's last process on this machine left. Any other vouches for nothing.
    ///
    /// `is_anchored` is whether the log has an anchor of this boot of the machine. An earlier release trusted its marker
    /// during a hold too, but set no anchor then.
    ///
    /// `is_younger` is whether the file was created after the log's last commit. An earlier release's is then a copy.
    pub fn open(
        memory: Option<&dyn Disk>,
        (bank, node): (Fingerprint, NodeId),
        is_anchored: bool,
        is_younger: bool,
    ) -> Result<(Self, Option<Note>), Error> {
        let owner = (VERSION, bank, node);
        let Some(memory) = memory else { return Ok((Self { file: None, owner }, None)) };
        let file = match memory.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            other => Some(other.map_err(Error::Marker)?),
        };
        let bytes = file.as_ref().map(|file| file.read_all()).transpose().map_err(Error::Marker)?;
        let bytes = bytes.unwrap_or_default();
        let mut found = unseal::<(Owner, Note)>(&bytes);
        if let (Some(file), Some((owner, note, _))) = (&file, unseal::<(Owner, Note, u64)>(&bytes)) {
            // The next note is shorter, and must be all that the file holds.
            file.set_size((bytes.len() - size_of::<u64>()) as u64).map_err(Error::Marker)?;
            found = Some((owner, note));
        }
        let note = match found.filter(|(owner, _)| (owner.1, owner.2) == (bank, node)) {
            Some(((..VERSION, ..), _)) if is_younger => None,
            Some(((VERSION_WITHOUT_BANK, ..), note)) if is_anchored && note.trust == Trust::Disk => {
                Some(Note { trust: Trust::Bank, ..note })
            }
            Some(((VERSION_WITHOUT_HOLDS, ..), note)) if note.trust == Trust::Disk => {
                Some(Note { trust: Trust::Bank, ..note })
            }
            Some(((VERSION | VERSION_WITHOUT_BANK, ..), note)) => Some(note),
            _ => None,
        };
        if note.is_some() {
            return Ok((Self { file, owner }, note));
        }
        // The first byte takes the page that every note will need. With no old note to go stale, it can do without.
        let file = match memory.create(NAME).and_then(|file| file.write_at(&[0], 0).map(|()| file)) {
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                tracing::warn!(%error, "there is no room for a marker, so the next start is like one after a reboot");
                None
            }
            other => Some(other.map_err(Error::Marker)?),
        };
        Ok((Self { file, owner }, None))
    }

    /// A failure must stop the process: a stale note would vouch for a disk that was rolled back to it.
    pub fn write(&self, note: Note) -> Result<(), Error> {
        self.file.iter().try_for_each(|file| file.write_at(&seal(&(self.owner, note)), 0)).map_err(Error::Marker)
    }
}
