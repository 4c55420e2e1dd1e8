//! Filling a store's gaps from its peers.
//!
//! The log supplies every record after the position at which a piece was begun, and the peers every record up to
//! some later position. Together they are complete, as long as the store has followed those slots throughout, and the
//! peer is on the same history. Only hashes show that, since a leader resumed from an image can write one term twice.

use super::stride::Stride;
use super::{Peers, encode};
use crate::directory::Directory;
use crate::job::Work;
use crate::replica::{HASHES_MAX, Replica, Wanted};
use crate::{Config, Context};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::{EpochState, Mark, Metrics, NodeId, Position, SlotSet, Slots};
use tallow_runs::{Chunk, Cursor, Error, Import, Tables};

/// How many pieces are copied at one time.
const PIECES_MAX: usize = 8;

/// Some slots that are being copied, with one chunk on its way while another is written.
struct Piece {
    slots: Slots,
    /// The records that it brings. The store has all others.
    wanted: Wanted,
    /// The store's position when the piece was begun, and then that of its last chunk. The next may not be older.
    position: Position,
    /// The entries at which its chunks were read, until the store has applied them itself.
    unconfirmed: Vec<Mark>,
    /// Names the chunk that is wanted next.
    id: u64,
    /// Where that chunk starts, unless all have come.
    cursor: Option<Cursor>,
    /// A chunk that waits for the one before it to be written.
    unwritten: Option<Bytes>,
    /// It is away while a job writes a chunk.
    import: Option<Box<Import>>,
    /// Names that job.
    job: u64,
    /// The peer that serves it, until that one fails. Any other would need a newer snapshot than the last chunk's, so
    /// peers that took turns would each take one, and sort their recent records, for nearly every chunk.
    peer: Option<NodeId>,
    /// By when every peer will have said that it has reached the piece's position. The first to do so is seldom the best.
    choose_at: Duration,
    /// When the peer was asked for the chunk, for how many bytes, and when to give up on it.
    asked: Option<(Duration, usize, Duration)>,
    /// Whether the chunk has been asked for in vain. Its arrival then shows nothing of how long a fetch takes.
    is_overdue: bool,
    /// The peer that last failed us, which is the last choice.
    failed: Option<NodeId>,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    pieces: Vec<Piece>,
    strides: BTreeMap<NodeId, Stride>,
    bytes: u64,
    adopted: u64,
}

impl Fetcher {
    pub(crate) fn handle(
        &mut self,
        from: NodeId,
        reply: FetchReply,
        config: &Config,
        peers: &mut Peers,
        cx: &mut Context,
    ) {
        let Some(piece) = self.pieces.iter_mut().find(|piece| piece.id == reply.id) else {
            let stride = self.strides.get_mut(&from).filter(|_| reply.chunk.is_some());
            return stride.into_iter().for_each(|stride| stride.note_repeat(config));
        };
        match reply.chunk.and_then(|(head, chunk)| Some((head, Chunk::next_of(&chunk).ok()?, chunk))) {
            Some((head, next, chunk)) if head.position >= piece.position => {
                let is_timed = !std::mem::take(&mut piece.is_overdue);
                if let Some(((at, bytes, _), stride)) =
                    piece.asked.take().filter(|_| is_timed).zip(self.strides.get_mut(&from))
                {
                    stride.note(bytes, cx.now - at, config);
                }
                (piece.position, piece.peer) = (head.position, Some(from));
                piece.unconfirmed.push(head);
                piece.unconfirmed.dedup();
                self.bytes += chunk.len() as u64;
                (piece.id, piece.cursor, piece.unwritten) = (cx.random.u64(..), next, Some(chunk));
            }
            _ if piece.peer == Some(from) => piece.give_up_on_peer(peers),
            _ => {}
        }
    }

    /// Takes back an import from its job. An error is the disk's.
    pub(crate) fn finish(
        &mut self,
        id: u64,
        import: Box<Import>,
        result: Result<(), Error>,
        peers: &mut Peers,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let Some(piece) = self.pieces.iter_mut().find(|piece| piece.job == id) else {
            cx.spawn(Work::Abandon(import).into());
            return Ok(());
        };
        match result {
            Ok(()) => {}
            Err(error @ Error::BadChunk(_)) => {
                tracing::warn!(%error, "a peer sent a chunk that cannot be used");
                (piece.id, piece.cursor, piece.unwritten) = (cx.random.u64(..), import.cursor(), None);
                piece.give_up_on_peer(peers);
            }
            Err(error) => return Err(error),
        }
        piece.import = Some(import);
        Ok(())
    }

    /// Abandons the pieces that are not within `followed`, since the log will not supply the rest of them.
    pub(crate) fn keep_within(&mut self, followed: &SlotSet, cx: &mut Context) {
        self.abandon(|piece| !followed.covers(piece.slots), cx);
    }

    fn abandon(&mut self, mut unwanted: impl FnMut(&Piece) -> bool, cx: &mut Context) {
        let imports = self.pieces.extract_if(.., |piece| unwanted(piece)).filter_map(|piece| piece.import);
        imports.for_each(|import| cx.spawn(Work::Abandon(import).into()));
    }

    pub(crate) fn flush(
        &mut self,
        config: &Config,
        replica: &mut Replica,
        peers: &mut Peers,
        directory: &Directory,
        cx: &mut Context,
    ) {
        peers.generation = replica.generation();
        // A chunk may hold records from beyond the store's position, which must not be seen before it gets there.
        let position = replica.position();
        self.pieces.iter_mut().for_each(|piece| piece.unconfirmed.retain(|mark| !replica.has_just_applied(mark)));
        let is_foreign = |piece: &Piece| piece.unconfirmed.iter().any(|mark| mark.position <= position);
        for piece in self.pieces.iter().filter(|piece| is_foreign(piece)) {
            tracing::warn!(slots = %piece.slots, "a copy was not read on this store's history, and begins again");
        }
        self.abandon(is_foreign, cx);
        self.abandon(|it| it.wanted != Wanted::all() && replica.lacking(it.slots) != (it.wanted.clone(), it.slots), cx);
        for piece in self.pieces.extract_if(.., |piece| piece.is_fetched() && piece.position <= position) {
            replica.adopt(piece.slots, *piece.import.expect("a fetched piece has its import"));
            tracing::info!(slots = %piece.slots, position, left = replica.gaps().count(), "copied slots from a peer");
            self.adopted += u64::from(piece.slots.count());
        }
        // A piece that peers hold only parts of is cut anew. One that none holds may yet get its peer back.
        let torn = |piece: &Piece| {
            let holds_part = |complete: &SlotSet| !complete.intersection(&piece.slots.into()).is_empty();
            piece.peer.is_none()
                && !piece.is_fetched()
                && peers.at(0).all(|(_, complete)| !complete.covers(piece.slots))
                && peers.at(0).any(|(_, complete)| holds_part(complete))
        };
        self.abandon(torn, cx);

        while let Some(slots) = self.next_piece(config, replica, peers) {
            let (wanted, slots) = replica.lacking(slots);
            let import = Some(Box::new(replica.engine.begin_import(slots)));
            let (id, choose_at) = (cx.random.u64(..), cx.now + 2 * Peers::POLL);
            self.pieces.push(Piece {
                slots,
                wanted,
                position,
                unconfirmed: Vec::new(),
                id,
                cursor: Some(Cursor::START),
                unwritten: None,
                import,
                job: id,
                peer: None,
                choose_at,
                asked: None,
                is_overdue: false,
                failed: None,
            });
        }
        if replica.gaps().is_empty() {
            self.strides.clear();
        }
        for index in 0..self.pieces.len() {
            self.pieces[index].write(cx);
            self.ask(index, position, config, peers, directory, cx);
        }
    }

    /// Asks for a piece's next chunk, unless that is on its way.
    fn ask(
        &mut self,
        index: usize,
        position: Position,
        config: &Config,
        peers: &mut Peers,
        directory: &Directory,
        cx: &mut Context,
    ) {
        let piece = &mut self.pieces[index];
        let Some(cursor) = piece.cursor.filter(|_| piece.unwritten.is_none()) else { return };
        // Before the first fetch, some peers may not have answered at all.
        let has_heard_all = !self.strides.is_empty() && peers.at(piece.position).count() == peers.at(0).count();
        match piece.asked {
            Some((.., until)) if cx.now < until => return,
            Some(_) => {
                piece.is_overdue = true;
                piece.give_up_on_peer(peers);
            }
            None if cx.now < piece.choose_at && !has_heard_all => return,
            None => {}
        }
        // An older chunk could not be confirmed.
        piece.position = piece.position.max(position.saturating_sub(HASHES_MAX as Position / 2));
        let piece = &self.pieces[index];
        let Some(peer) = piece.peer.or_else(|| self.best_peer(piece, peers, directory)) else { return };
        let Piece { id, slots, wanted: Wanted { written, ref tables }, position: position_min, .. } = *piece;
        let tables = encode(tables);
        let (generation, cursor) = (peers.generation, encode(&cursor));
        let stride = self.strides.entry(peer).or_insert_with(|| Stride::new(config));
        let (bytes, until) = (stride.bytes, cx.now + stride.patience(config));
        let bytes_max = bytes as u32;
        cx.send(peer, Fetch { id, slots, written, tables, generation, position_min, cursor, bytes_max, remains: None });
        let piece = &mut self.pieces[index];
        (piece.peer, piece.asked) = (Some(peer), Some((cx.now, bytes, until)));
    }

    /// A peer that sends only what is wanted comes first. The zone's own store spares the links between zones. Otherwise pieces spread over the peers.
    fn best_peer(&self, piece: &Piece, peers: &Peers, directory: &Directory) -> Option<NodeId> {
        let load = |peer| self.pieces.iter().filter(|other| other.peer == Some(peer)).count();
        let able = peers.at(piece.position).filter(|(_, complete)| complete.covers(piece.slots));
        let rank = |&peer: &NodeId| {
            let sends_more = peers.sends_more_than(peer, piece.wanted.written);
            (piece.failed == Some(peer), sends_more, !directory.is_near(peer), load(peer))
        };
        let damaged = peers.damaged_at(piece.position).filter(|(_, held)| held.covers(piece.slots));
        let damaged = damaged.filter(|_| piece.wanted.tables != Tables::default());
        able.map(|(peer, _)| peer).min_by_key(rank).or_else(|| damaged.map(|(peer, _)| peer).min_by_key(rank))
    }

    /// Some missing slots that one peer holds.
    fn next_piece(&self, config: &Config, replica: &Replica, peers: &Peers) -> Option<Slots> {
        if self.pieces.len() == PIECES_MAX || replica.gaps().is_empty() {
            return None;
        }
        let open = replica.fillable().without(&self.pieces.iter().map(|piece| piece.slots).collect());
        let first_of = |open: &SlotSet, offer: &SlotSet| open.intersection(offer).stretches().first().copied();
        let offer = peers.at(0).filter_map(|(_, complete)| first_of(&open, complete)).min();
        // A damaged peer may lack other records than this store does. But it may lack the same, and such a piece never ends.
        let repairable = open.intersection(&replica.repairable());
        let doubtful = peers.damaged_at(0).filter_map(|(_, damaged)| first_of(&repairable, damaged));
        let Slots { first, last } = offer.or_else(|| doubtful.min().filter(|_| self.pieces.len() < PIECES_MAX / 2))?;
        let size = replica.followed().count().div_ceil(config.copy_pieces.max(1));
        let epoch_tables =
            2 * replica.view().epochs.iter().filter(|epoch| epoch.state != EpochState::Archived).count() as u64;
        let size = u64::from(size).max(epoch_tables * config.piece_epoch_table_bytes / peers.slot_bytes().max(1));
        Some(Slots { first, last: last.min(first.saturating_add((size - 1).try_into().unwrap_or(u16::MAX))) })
    }

    /// How much has been received from peers.
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_copy_received_bytes", "Bytes of records received from other stores.", self.bytes);
        metrics.counter("store_copied_slots", "Slots that were moved here, rebuilt or repaired.", self.adopted);
    }
}

impl Piece {
    fn write(&mut self, cx: &mut Context) {
        if let Some(chunk) = self.unwritten.take_if(|_| self.import.is_some()) {
            cx.spawn(
                Work::Import { id: self.job, import: self.import.take().expect("it was just seen"), chunk }.into(),
            );
        }
    }

    fn is_fetched(&self) -> bool {
        self.import.as_ref().is_some_and(|import| import.cursor().is_none())
    }

    fn give_up_on_peer(&mut self, peers: &mut Peers) {
        self.asked = None;
        if let Some(peer) = self.peer.take() {
            peers.forget(peer);
            self.failed = Some(peer);
        }
    }
}
