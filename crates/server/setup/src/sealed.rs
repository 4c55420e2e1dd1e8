//! A signer's own copy of each seed, in its data folder.
//!
//! Bundles reach a machine by the operator's tools, which replace `keys.json` with whatever they are given. If that came
//! from an old vault, these copies may be the last ones. Each is encrypted under the two secrets that every `keys.json`
//! of the bank has, so a data folder alone gives nothing away.

use crate::error::{At, Error};
use crate::files;
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use tallow_cashu::Hex;
use tallow_signer::seed_fingerprint;
use zeroize::Zeroizing;

const SUFFIX: &str = ".sealed";

#[derive(Serialize, Deserialize)]
struct SealedFile {
    nonce: Hex<NONCE_LEN>,
    ciphertext: Hex<32>,
    tag: Hex<16>,
    /// Its place in `keys.json`, which gives its age. Releases up to 0.5.0 did not say.
    place: Option<usize>,
}

pub(crate) struct Seal(LessSafeKey);

impl Seal {
    pub fn new(index: &[u8; 32], receipt: &[u8; 32]) -> Self {
        let material = Zeroizing::new([*index, *receipt]);
        let key = Zeroizing::new(blake3::derive_key("tallow v2 sealed seeds", material.as_flattened()));
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &*key).expect("the key has 32 bytes")))
    }

    /// Makes sure that the folder has a sound copy of the seed.
    pub fn write(&self, folder: &Path, seed: &[u8; 32], place: usize) -> Result<(), Error> {
        let path = folder.join(format!("seed-{}{SUFFIX}", seed_fingerprint(seed)));
        if self.read(&path).is_ok() && place_of(&path) == Some(place) {
            return Ok(());
        }
        let (mut nonce, mut ciphertext) = ([0; NONCE_LEN], *seed);
        getrandom::fill(&mut nonce).at(&path)?;
        let tag = self.0.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut ciphertext);
        let tag = tag.at(&path)?.as_ref().try_into().at(&path)?;
        files::write_json(
            &path,
            &SealedFile { nonce: Hex(nonce), ciphertext: Hex(ciphertext), tag: Hex(tag), place: Some(place) },
        )
    }

    pub fn read(&self, path: &Path) -> Result<Zeroizing<[u8; 32]>, Error> {
        let SealedFile { nonce, ciphertext, tag, .. } = files::read_json(path)?;
        let (nonce, mut seed) = (Nonce::assume_unique_for_key(nonce.0), Zeroizing::new(ciphertext.0));
        let opened = self.0.open_in_place_separate_tag(nonce, Aad::empty(), &tag.0, &mut *seed);
        opened.map_err(|_| "it is damaged, or belongs to another bank").at(path)?;
        Ok(seed)
    }
}

pub(crate) fn is_sealed(name: &str) -> bool {
    name.ends_with(SUFFIX)
}

fn place_of(path: &Path) -> Option<usize> {
    files::read_json::<SealedFile>(path).ok()?.place
}

/// The sealed seeds in a folder, oldest first. One that cannot be listed has none.
pub(crate) fn paths_in(folder: &Path) -> Vec<PathBuf> {
    let mut paths = files::list(folder, is_sealed).unwrap_or_default();
    paths.sort_by_cached_key(|path| place_of(path));
    paths
}
