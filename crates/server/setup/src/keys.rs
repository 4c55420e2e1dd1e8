//! The files that hold the signers' secrets and the treasury's key.

use crate::error::Error;
use crate::files;
use crate::sealed::{self, Seal};
use serde::{Deserialize, Serialize};
use std::path::Path;
use tallow_cashu::Hex;
use tallow_curve::schnorr;
use tallow_protocol::{Charter, Fingerprint, View};
use tallow_signer::{Secrets, seed_fingerprint};
use zeroize::Zeroize;

/// 32 bytes that are wiped on drop and cannot be printed.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Secret(Hex<32>);

impl Secret {
    pub(crate) fn bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    pub(crate) fn generate() -> Self {
        let mut secret = Self(Hex([0; 32]));
        getrandom::fill(&mut secret.0.0).expect("the system supplies randomness");
        secret
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.0.zeroize();
    }
}

/// What a signer's `keys.json` holds. Whoever has it can forge coins.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct SignerKeys {
    index: Secret,
    receipt: Secret,
    /// The bank's first one leads. None is ever removed, since retries need them.
    seeds: Vec<Secret>,
}

impl SignerKeys {
    pub(crate) const FILE: &str = "keys.json";

    pub(crate) fn generate() -> Self {
        Self { index: Secret::generate(), receipt: Secret::generate(), seeds: vec![Secret::generate()] }
    }

    pub(crate) fn read(folder: &Path) -> Result<Self, Error> {
        files::read_secret_json(&folder.join(Self::FILE))
    }

    pub(crate) fn write(&self, folder: &Path) -> Result<(), Error> {
        files::write_json(&folder.join(Self::FILE), self)
    }

    pub(crate) fn add_seed(&mut self) -> Fingerprint {
        seed_fingerprint(&self.seeds.push_mut(Secret::generate()).0.0)
    }

    fn include(&mut self, seed: &[u8; 32]) {
        if !self.seeds().contains(&seed_fingerprint(seed)) {
            self.seeds.push(Secret(Hex(*seed)));
        }
    }

    /// Puts the seeds that the bank has used in the order of its epochs. An import adds a seed last, where it would pass for the newest.
    pub fn order_like(&mut self, view: &View) {
        let age = |seed: &Secret| {
            let seed = seed_fingerprint(&seed.0.0);
            view.epochs.iter().rposition(|epoch| epoch.seed == seed)
        };
        // The first stays first.
        let places = Vec::from_iter((1..self.seeds.len()).filter(|&place| age(&self.seeds[place]).is_some()));
        let mut used = Vec::from_iter(places.iter().map(|&place| Secret(self.seeds[place].0)));
        used.sort_by_cached_key(age);
        places.into_iter().zip(used).for_each(|(place, seed)| self.seeds[place] = seed);
    }

    /// Adds the seeds of a `keys.json` or a sealed file, or of all such files in a folder.
    pub(crate) fn import(&mut self, path: &Path) -> Result<(), Error> {
        if path.is_dir() {
            let paths = [files::list(path, |name| name == Self::FILE)?, sealed::paths_in(path)].concat();
            if paths.is_empty() {
                return Err(Error::file(path, "it holds no keys.json and no sealed seed"));
            }
            return paths.iter().try_for_each(|path| self.import(path));
        }
        if sealed::is_sealed(&path.to_string_lossy()) {
            return self.seal().read(path).map(|seed| self.include(&seed));
        }
        let other: Self = files::read_secret_json(path)?;
        if (&other.index, &other.receipt) != (&self.index, &self.receipt) {
            return Err(Error::file(path, "it is damaged, or belongs to another bank"));
        }
        other.seeds.iter().for_each(|seed| self.include(&seed.0.0));
        Ok(())
    }

    /// Adds the seeds that a signer has sealed in its data folder, and seals there those that it has not.
    ///
    /// Returns what went wrong. None of it need stop the signer, whose bundle normally has every seed.
    pub fn sync_with(&mut self, data_dir: &Path) -> Vec<Error> {
        let paths = sealed::paths_in(data_dir);
        let mut errors: Vec<_> = paths.iter().filter_map(|path| self.import(path).err()).collect();
        // Every copy of the vault has the first seed.
        let later = self.seeds.iter().enumerate().skip(1);
        errors.extend(later.filter_map(|(place, seed)| self.seal().write(data_dir, &seed.0.0, place).err()));
        errors
    }

    /// The fingerprints of this bank's seeds that are sealed in a folder.
    pub(crate) fn sealed_in(&self, folder: &Path) -> Vec<Fingerprint> {
        let seeds = sealed::paths_in(folder).into_iter().filter_map(|path| self.seal().read(&path).ok());
        seeds.map(|seed| seed_fingerprint(&seed)).collect()
    }

    /// The archive's key of this number. It tells nothing of the others, or of the secrets. `own` is the one that only the vault has.
    pub(crate) fn archive_key(&self, number: u32, own: Option<&Secret>) -> Secret {
        let mut hasher = blake3::Hasher::new_derive_key("tallow v5 archive key");
        hasher.update(&self.index.0.0).update(&self.receipt.0.0).update(&number.to_le_bytes());
        Secret(Hex(hasher.update(own.map_or(&[], |own| own.bytes())).finalize().into()))
    }

    fn seal(&self) -> Seal {
        Seal::new(&self.index.0.0, &self.receipt.0.0)
    }

    /// Whether these are the keys of the bank with this charter.
    pub fn belong_to(&self, charter: &Charter) -> bool {
        let secrets = self.secrets();
        (secrets.bank(), secrets.receipt_key()) == (charter.bank, charter.receipt_key)
    }

    /// The fingerprints of its seeds.
    pub fn seeds(&self) -> Vec<Fingerprint> {
        self.seeds.iter().map(|seed| seed_fingerprint(&seed.0.0)).collect()
    }

    /// In the form that a signer takes.
    pub fn secrets(&self) -> Secrets {
        Secrets::new(self.index.0.0, self.receipt.0.0, self.seeds.iter().map(|seed| seed.0.0).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyFile {
    pub key: Secret,
}

/// Writes a fresh treasury key.
pub(crate) fn create_treasury_key(path: &Path) -> Result<schnorr::SecretKey, Error> {
    files::write_json(path, &KeyFile { key: Secret::generate() })?;
    read_treasury_key(path)
}

pub(crate) fn read_treasury_key(path: &Path) -> Result<schnorr::SecretKey, Error> {
    let KeyFile { key } = files::read_secret_json(path)?;
    schnorr::SecretKey::new(&key.0.0).ok_or_else(|| Error::file(path, "it is not a secp256k1 key"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// lever-7, lever-14
    #[test]
    fn seeds_keep_their_order_through_a_data_folder_and_regain_it_from_the_log() {
        let (folder, mut keys) = (tempfile::tempdir().unwrap(), SignerKeys::generate());
        let (data, mut view) = (folder.path().join("data"), tallow_protocol::fixture::view(1));
        keys.write(folder.path()).unwrap();
        (0..12).for_each(|_| view.apply(1, &tallow_protocol::Command::Reseed(keys.add_seed())));
        assert!(keys.sync_with(&data).is_empty());
        let [mut signer, mut vault] = [(); 2].map(|()| SignerKeys::read(folder.path()).unwrap());
        assert!(signer.sync_with(&data).is_empty());
        vault.import(&data).unwrap();
        assert!(signer == keys && vault == keys);
        vault.seeds[1..].reverse();
        vault.order_like(&view);
        assert!(vault == keys);
    }
}
