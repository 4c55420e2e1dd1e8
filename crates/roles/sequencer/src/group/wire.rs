//! Between the Raft library's types and our own.

use super::membership;
use crate::encode;
use crate::log::Log;
use crate::state::State;
use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType as Type, Snapshot};
use tallow_protocol::message::peer::{LogEntry, LogId, Membership, Payload, Step};
use tallow_protocol::{ChainHash, NodeId, Position};

/// The library's name for one of our nodes, back in our type.
pub(super) fn node(id: u64) -> NodeId {
    NodeId(id.try_into().expect("Raft knows only the ids that we gave it"))
}

/// What the library carries for us beside an entry's data: its hash once it has one, and any payload but data.
type Extra = (Option<ChainHash>, Option<Payload>);

/// What to hand the library with a change of membership.
pub(super) fn proposal(membership: &Membership) -> Vec<u8> {
    encode::<Extra>(&(None, Some(Payload::Membership(Box::new(membership.clone())))))
}

pub(super) fn entry_to_raft(index: Position, LogEntry { term, payload, hash }: LogEntry) -> Entry {
    let (entry_type, data, payload) = match payload {
        Payload::Entry(data) => (EntryType::EntryNormal, data, None),
        Payload::Membership(_) => (EntryType::EntryConfChangeV2, Bytes::new(), Some(payload)),
        _ => (EntryType::EntryNormal, Bytes::new(), Some(payload)),
    };
    let context = encode::<Extra>(&(Some(hash), payload)).into();
    Entry { index, term, entry_type, data, context, ..Entry::default() }
}

/// An entry's payload, and its hash unless this leader has only just appended it.
///
/// The entry with which the library begins a term comes back as [`Payload::Empty`].
pub(super) fn entry_from_raft(entry: Entry) -> (Payload, Option<ChainHash>) {
    let decode = |extra| borsh::from_slice::<Extra>(extra).expect("we encoded it");
    let (hash, payload) = if entry.context.is_empty() { (None, None) } else { decode(&entry.context) };
    let data = || if entry.data.is_empty() { Payload::Empty } else { Payload::Entry(entry.data) };
    (payload.unwrap_or_else(data), hash)
}

/// The snapshot of an encoded state, for the node `to`.
///
/// The library ignores a snapshot that does not list its receiver, and ours are old on purpose. So a receiver that
/// had no vote then is listed as a learner, until it reaches the entries that say what it is.
pub(super) fn snapshot(data: Bytes, to: u64) -> Option<Snapshot> {
    let state: State = borsh::from_slice(&data).ok()?;
    let mut roles = membership::conf_state(&state.membership);
    if !membership::is_voter(&state.membership, node(to)) {
        roles.learners.push(to);
    }
    let mut snapshot = Snapshot { data, ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (state.id.position, state.id.term);
    metadata.set_conf_state(roles);
    Some(snapshot)
}

/// The log must hold every entry that the message does.
pub(super) fn step_from_raft(mut message: Message, log: &Log) -> Step {
    let id = LogId { term: message.log_term, position: message.index };
    let committed = LogId { term: message.commit_term, position: message.commit };
    let round = message.context[..].try_into().map_or(0, u64::from_le_bytes);
    let trial = matches!(message.msg_type, Type::MsgRequestPreVote | Type::MsgRequestPreVoteResponse);
    match message.msg_type {
        Type::MsgAppend => {
            let convert = |entry: Entry| match (entry.term, entry.index, entry_from_raft(entry)) {
                (term, _, (payload, Some(hash))) => LogEntry { term, payload, hash },
                (_, position, _) => log.read(position).expect("a new entry is in memory").clone(),
            };
            let entries = message.entries.into_iter().map(convert).collect();
            Step::Append { after: id, committed: committed.position, entries }
        }
        Type::MsgAppendResponse if message.reject => {
            Step::Mismatch { position: id.position, hint: LogId { term: id.term, position: message.reject_hint } }
        }
        Type::MsgAppendResponse => Step::Appended(id.position),
        Type::MsgHeartbeat => Step::Heartbeat { committed: committed.position, round, unheard_millis: 0 },
        Type::MsgHeartbeatResponse => Step::HeartbeatReply(round),
        Type::MsgRequestPreVote | Type::MsgRequestVote => {
            Step::RequestVote { trial, invited: message.context == raft::CAMPAIGN_TRANSFER, last: id, committed }
        }
        Type::MsgRequestPreVoteResponse | Type::MsgRequestVoteResponse => {
            Step::Vote { trial, granted: !message.reject, committed, last: log.last() }
        }
        Type::MsgSnapshot => Step::Snapshot(message.take_snapshot().data),
        Type::MsgTimeoutNow => Step::TimeoutNow,
        other => unreachable!("only a leader proposes, reads or hands over, so none forwards a {other:?}"),
    }
}

/// Returns `None` for a message that is not for the library, or that no sequencer sends.
pub(super) fn step_to_raft(from: NodeId, to: NodeId, term: u64, step: Step) -> Option<Message> {
    let mut m = Message { from: from.0.into(), to: to.0.into(), term, ..Message::default() };
    m.msg_type = match step {
        Step::Append { after, committed, entries } => {
            after.position.checked_add(entries.len() as u64 + 1)?;
            (m.log_term, m.index, m.commit) = (after.term, after.position, committed);
            m.entries = (after.position + 1..).zip(entries).map(|(at, entry)| entry_to_raft(at, entry)).collect();
            Type::MsgAppend
        }
        Step::Appended(position) => {
            m.index = position;
            Type::MsgAppendResponse
        }
        Step::Mismatch { position, hint } => {
            (m.reject, m.index, m.log_term, m.reject_hint) = (true, position, hint.term, hint.position);
            Type::MsgAppendResponse
        }
        Step::Heartbeat { committed, round, .. } => {
            (m.commit, m.context) = (committed, round.to_le_bytes().to_vec().into());
            Type::MsgHeartbeat
        }
        Step::HeartbeatReply(_) | Step::Ping { .. } | Step::Pong { .. } | Step::Deputing(_) => return None,
        Step::RequestVote { trial, invited, last, committed } => {
            (m.log_term, m.index) = (last.term, last.position);
            (m.commit_term, m.commit) = (committed.term, committed.position);
            m.context = Bytes::from_static(if invited { raft::CAMPAIGN_TRANSFER } else { b"" });
            if trial { Type::MsgRequestPreVote } else { Type::MsgRequestVote }
        }
        Step::Vote { trial, granted, committed, .. } => {
            (m.reject, m.commit_term, m.commit) = (!granted, committed.term, committed.position);
            if trial { Type::MsgRequestPreVoteResponse } else { Type::MsgRequestVoteResponse }
        }
        Step::Snapshot(state) => {
            m.set_snapshot(snapshot(state, m.to)?);
            Type::MsgSnapshot
        }
        Step::TimeoutNow => Type::MsgTimeoutNow,
    };
    // The library takes a message without a term for one of its own.
    (term != 0).then_some(m)
}
