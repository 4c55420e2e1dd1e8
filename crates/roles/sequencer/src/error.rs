//! Why a sequencer cannot start or go on.

use std::io;
use tallow_protocol::{NodeId, Position};

/// Why a sequencer cannot start or go on. A damaged log is not among these: it is repaired from the peers.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk is full or failing.
    #[error("the log cannot be read or written: {0}")]
    Disk(#[from] io::Error),
    /// The folder in memory is full or missing.
    #[error("the marker in memory cannot be read or written: {0}")]
    Marker(io::Error),
    /// [`create`](crate::create) found a log.
    #[error("this folder already holds a log; a bank is created only once")]
    Exists,
    /// [`create`](crate::create) was given a node that the genesis view does not list as a sequencer.
    #[error("node {0} is not one of the bank's first sequencers")]
    NotFounder(NodeId),
    /// The voters are placed so that a majority could sit in one zone.
    #[error("{0}")]
    Zones(String),
    /// The folder is another node's.
    #[error("this log belongs to node {0}")]
    OtherNode(NodeId),
    /// A [`Backup`](crate::Backup) has no file whose start can be read.
    #[error("no file of its log can be read")]
    NoCheckpoint,
    /// The folder is another bank's.
    #[error("this log belongs to another bank")]
    OtherBank,
    /// The files were written by another release.
    #[error("the log is in format {0}, which this release does not know")]
    Version(u32),
    /// The checksums hold, so the entry was written by a faulty or incompatible leader.
    #[error("the entry at position {0} cannot be decoded")]
    Undecodable(Position),
    /// The checksums hold, so the file was written by a faulty sequencer.
    #[error("the log contradicts itself; set this folder aside, and the peers will fill an empty one")]
    Inconsistent,
}
