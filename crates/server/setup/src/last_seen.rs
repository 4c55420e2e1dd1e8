//! The furthest commit that an operator's commands have seen, kept in `admin/`.
//!
//! If every machine goes back in time together, as when all are restored from snapshots, only this can tell.
//! The view is kept with it, so that a recovery undoes none of the operator's changes.

use crate::error::{At, Error};
use crate::{bundle, files};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use std::path::Path;
use tallow_cashu::Hex;
use tallow_protocol::old::{v4, v5};
use tallow_protocol::{Fingerprint, Generation, LastSeen, Lineage, Mark, Member, Term, View};

const NAME: &str = "seen.json";
const VIEW_FORMAT: u32 = 6;

#[derive(Serialize, Deserialize)]
struct Saved {
    bank: Fingerprint,
    generation: u32,
    generation_nonce: u32,
    term: u64,
    term_nonce: Hex<8>,
    position: u64,
    hash: Hex<16>,
    /// The number and nonce of each generation that the mark's overrules. Release 0.2.0 wrote none.
    #[serde(default)]
    overruled: Vec<(u32, u32)>,
    /// Of all the rest. A mark that is wrong in any bit would stop every sequencer until a recovery.
    /// Release 0.2.0 wrote none.
    checksum: Option<Hex<32>>,
    /// The view as of the mark in Borsh, and then its hash, all in hex. Release 0.3.0 wrote none.
    view: Option<String>,
    /// The format version of that view. Release 0.4.0 wrote none.
    view_format: Option<u32>,
    /// The members that earlier views had, in the same form. No disk may be left that knows their addresses.
    former: Option<String>,
}

/// What a folder remembers of the bank.
#[derive(Debug)]
pub struct Kept {
    /// The furthest commit that commands have seen.
    pub seen: LastSeen,
    /// The view as of that commit, unless an earlier release kept it.
    pub view: Option<View>,
    /// The nodes that an earlier such view listed, and the last does not.
    pub former: Vec<Member>,
}

fn checksum_of(bank: Fingerprint, seen: &LastSeen) -> Hex<32> {
    Hex(blake3::hash(&borsh::to_vec(&(bank, seen)).expect("it fits in memory")).into())
}

fn encode(value: &impl BorshSerialize) -> String {
    let bytes = borsh::to_vec(value).expect("it fits in memory");
    const_hex::encode([&bytes[..], blake3::hash(&bytes).as_bytes()].concat())
}

fn decode<T>(text: &str, read: impl FnOnce(&[u8]) -> std::io::Result<T>) -> Option<T> {
    let bytes = const_hex::decode(text).ok()?;
    let (value, hash) = bytes.split_last_chunk::<32>()?;
    read(value).ok().filter(|_| blake3::hash(value) == *hash)
}

/// One that a bank which was in this folder before has left counts for nothing.
pub(crate) fn read(admin: &Path) -> Result<Option<Kept>, Error> {
    let path = admin.join(NAME);
    if !path.try_exists().at(&path)? {
        return Ok(None);
    }
    let Saved {
        bank,
        generation,
        generation_nonce,
        term,
        term_nonce,
        position,
        hash,
        overruled,
        checksum,
        view,
        view_format,
        former,
    } = files::read_json(&path)?;
    let generation = Generation { number: generation, nonce: generation_nonce };
    let term = Term { generation, number: term, nonce: u64::from_le_bytes(term_nonce.0) };
    let lineage = Lineage::new(generation, overruled.into_iter().map(|(number, nonce)| Generation { number, nonce }));
    let seen = LastSeen { mark: Mark { term, position, hash: hash.0 }, lineage };
    let decode_view = |text: String| match view_format {
        None => decode(&text, borsh::from_slice::<v4::View>).map(View::from),
        Some(5) => decode(&text, |bytes| v5::whole(bytes, v5::view)),
        Some(format) => decode(&text, borsh::from_slice).filter(|_| format == VIEW_FORMAT),
    };
    let (view, former) = (view.map(decode_view), former.map(|text| decode(&text, borsh::from_slice)));
    if checksum.is_some_and(|checksum| checksum != checksum_of(bank, &seen))
        || view == Some(None)
        || former == Some(None)
    {
        return Err(Error::file(&path, "it is damaged; delete it, or put back a copy"));
    }
    let kept = Kept { seen, view: view.flatten(), former: former.flatten().unwrap_or_default() };
    Ok((bank == bundle::read_genesis(admin)?.charter.bank).then_some(kept))
}

/// What one folder of the bank has, unless the `other` has a mark which that does not supersede.
pub(crate) fn read_further(folder: &Path, other: &Path) -> Result<Option<Kept>, Error> {
    let Some(kept) = read(folder)? else { return Ok(None) };
    let bank = bundle::read_genesis(other)?.charter.bank;
    let is_further = read(other)?.is_none_or(|old| kept.seen.supersedes(&old.seen));
    Ok((is_further && kept.view.as_ref().is_some_and(|view| view.charter.bank == bank)).then_some(kept))
}

/// Copies the file to another folder of the bank, if it is [further](read_further).
pub(crate) fn copy(from: &Path, to: &Path) -> Result<(), Error> {
    match read_further(from, to)? {
        Some(Kept { seen, view: Some(view), former }) => write(to, &seen, &view, &former),
        _ => Ok(()),
    }
}

pub(crate) fn write(admin: &Path, seen: &LastSeen, view: &View, former: &[Member]) -> Result<(), Error> {
    let Mark { term, position, hash } = seen.mark;
    let overruled = seen.lineage.generations().filter(|it| *it != term.generation);
    let bank = bundle::read_genesis(admin)?.charter.bank;
    let saved = Saved {
        bank,
        generation: term.generation.number,
        generation_nonce: term.generation.nonce,
        term: term.number,
        term_nonce: Hex(term.nonce.to_le_bytes()),
        position,
        hash: Hex(hash),
        overruled: overruled.map(|it| (it.number, it.nonce)).collect(),
        checksum: Some(checksum_of(bank, seen)),
        view: Some(encode(view)),
        view_format: Some(VIEW_FORMAT),
        former: Some(encode(&former)),
    };
    files::write_json(&admin.join(NAME), &saved)
}
