//! The furthest commit that an operator's commands have seen, kept in `admin/`.
//!
//! If every machine goes back in time together, as when all are restored from snapshots, only this can tell.

use crate::error::{At, Error};
use crate::{bundle, files};
use serde::{Deserialize, Serialize};
use std::path::Path;
use tallow_cashu::Hex;
use tallow_protocol::{Fingerprint, Generation, Mark, Term};

const NAME: &str = "seen.json";

#[derive(Serialize, Deserialize)]
struct LastSeen {
    bank: Fingerprint,
    generation: u32,
    generation_nonce: u32,
    term: u64,
    term_nonce: Hex<8>,
    position: u64,
    hash: Hex<16>,
}

/// One that a bank which was in this folder before has left counts for nothing.
pub(crate) fn read(admin: &Path) -> Result<Option<Mark>, Error> {
    let path = admin.join(NAME);
    if !path.try_exists().at(&path)? {
        return Ok(None);
    }
    let LastSeen { bank, generation, generation_nonce, term, term_nonce, position, hash } = files::read_json(&path)?;
    let generation = Generation { number: generation, nonce: generation_nonce };
    let term = Term { generation, number: term, nonce: u64::from_le_bytes(term_nonce.0) };
    Ok((bank == bundle::read_genesis(admin)?.charter.bank).then_some(Mark { term, position, hash: hash.0 }))
}

pub(crate) fn write(admin: &Path, Mark { term, position, hash }: Mark) -> Result<(), Error> {
    let last_seen = LastSeen {
        bank: bundle::read_genesis(admin)?.charter.bank,
        generation: term.generation.number,
        generation_nonce: term.generation.nonce,
        term: term.number,
        term_nonce: Hex(term.nonce.to_le_bytes()),
        position,
        hash: Hex(hash),
    };
    files::write_json(&admin.join(NAME), &last_seen)
}
