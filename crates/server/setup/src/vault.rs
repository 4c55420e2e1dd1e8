//! The secrets from which every bundle can be made again. Nothing is ever deleted from it.

use crate::bundle::{self, AUTHORITIES, IDENTITY};
use crate::error::{At, Error};
use crate::keys::Secret;
use crate::{Roster, SignerKeys, files};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use tallow_admin::Holdings;
use tallow_protocol::{Authorities, Fingerprint, View};
use tallow_runtime::{Authority, Credentials, Identity, KeyedCertificate, list_authorities, parse_authorities};

/// Begins the name of each file that holds an authority's certificate and key.
const AUTHORITY_PREFIX: &str = "authority";
/// The bank's first authority. In format version 1 it is whichever one issues.
const FIRST_AUTHORITY: &str = "authority.pem";
const ARCHIVE_SECRET: &str = "archive-secret.json";
/// In format version 1, the other authority after the first and after the second step of a rotation.
const VERSION_1_OTHERS: [(u64, &str); 2] = [(1, "authority-next.pem"), (2, "authority-last.pem")];

/// What keeps a thief of a signer from deriving the archive's keys.
#[derive(Serialize, Deserialize)]
struct ArchiveSecret {
    key: Secret,
    /// The keys with lower numbers were in use before the vault had it, and so do not depend on it.
    #[serde(default)]
    first_key_number: u32,
}

fn archive_key(keys: &SignerKeys, secret: Option<&ArchiveSecret>, number: u32) -> Secret {
    keys.archive_key(number, secret.filter(|secret| number >= secret.first_key_number).map(|secret| &secret.key))
}

/// A key of the archive from the vault in this folder. It takes no lock, so a check disturbs no other command.
pub(crate) fn read_archive_key(path: &Path, number: u32) -> Result<Secret, Error> {
    Ok(archive_key(&SignerKeys::read(path)?, ArchiveSecret::read(&path.join(ARCHIVE_SECRET))?.as_ref(), number))
}

impl ArchiveSecret {
    fn read(file: &Path) -> Result<Option<Self>, Error> {
        file.try_exists().at(file)?.then(|| files::read_secret_json(file)).transpose()
    }

    fn fingerprint(&self) -> Fingerprint {
        tallow_signer::seed_fingerprint(self.key.bytes())
    }
}

/// The folder `vault/`. With it and `bank.toml`, all else but the treasury's key and the nodes' data can be restored.
pub struct Vault {
    pub(crate) path: PathBuf,
    /// The bank as it was created.
    pub genesis: View,
    /// The signers' secrets.
    pub keys: SignerKeys,
    /// The members, as the log last listed them.
    pub roster: Roster,
    /// The authorities to trust, as the log last listed them.
    pub authorities: Authorities,
    /// The program of the bank's last upgrade, if the log has shown one.
    pub program: Option<Fingerprint>,
    /// A bank from before release 0.6.0 has none until its next key.
    archive_secret: Option<ArchiveSecret>,
    /// Every authority that this vault has made, whether or not it is still trusted.
    authority_keys: BTreeMap<Fingerprint, KeyedCertificate>,
    /// Two commands at once could lose a seed.
    _lock: std::fs::File,
}

impl Vault {
    /// Makes the bank's first authority, and records it in the genesis.
    pub(crate) fn create(path: PathBuf, mut genesis: View, keys: &SignerKeys, roster: &Roster) -> Result<Self, Error> {
        let (authority, file) = (Authority::generate()?.export()?, path.join(FIRST_AUTHORITY));
        let authorities = Authorities::sole(authority.fingerprint().at(&file)?, 0);
        genesis.registry.access.authorities = authorities.clone();
        keys.write(&path)?;
        files::write_json(&path.join(ARCHIVE_SECRET), &ArchiveSecret { key: Secret::generate(), first_key_number: 0 })?;
        bundle::write_genesis(&path, &genesis)?;
        bundle::write_keyed(&file, &authority)?;
        roster.write(&path)?;
        let vault = Self { authorities, ..Self::open(path)? };
        vault.save().map(|()| vault)
    }

    pub(crate) fn open(path: PathBuf) -> Result<Self, Error> {
        let lock = files::lock(&path)?;
        let (genesis, keys) = (bundle::read_genesis(&path)?, SignerKeys::read(&path)?);
        if !keys.belong_to(&genesis.charter) || !keys.seeds().contains(&genesis.active_epoch().seed) {
            return Err(Error::file(&path.join(SignerKeys::FILE), "it is damaged, or belongs to another bank"));
        }
        let authority_keys = read_authority_keys(&path)?;
        let (mut roster, authorities) = (Roster::read(&path)?, read_authorities(&path)?);
        let file = path.join(ARCHIVE_SECRET);
        let archive_secret = ArchiveSecret::read(&file)?;
        let found = archive_secret.as_ref().map(ArchiveSecret::fingerprint);
        if roster.archive_secret_fingerprint.is_some_and(|known| Some(known) != found) {
            return Err(Error::file(&file, "it is missing or damaged; take it from any backup of this vault"));
        }
        roster.archive_secret_fingerprint = found;
        Ok(Self {
            path,
            genesis,
            keys,
            roster,
            authorities,
            program: None,
            archive_secret,
            authority_keys,
            _lock: lock,
        })
    }

    /// The fingerprints of what it holds.
    pub fn holdings(&self) -> Holdings {
        let authority_keys = self.authority_keys.keys().copied().collect();
        Holdings { seeds: self.keys.seeds(), authority_keys, authorities: self.authorities.clone() }
    }

    /// Saves the roster, the authorities and the order of the seeds.
    pub fn save(&self) -> Result<(), Error> {
        if self.authorities.is_numbered() {
            files::write_atomically(&self.path.join(AUTHORITIES), self.list(&self.authorities)?.as_bytes())?;
        }
        self.keys.write(&self.path)?;
        self.roster.write(&self.path)
    }

    /// Adds a fresh seed, durably.
    pub fn add_seed(&mut self) -> Result<Fingerprint, Error> {
        let seed = self.keys.add_seed();
        self.keys.write(&self.path)?;
        Ok(seed)
    }

    /// Whether it has the secret that keeps the archive's keys from a thief of a signer.
    pub fn has_archive_secret(&self) -> bool {
        self.archive_secret.is_some()
    }

    /// Makes that secret durably, for the keys from this number on, unless it has one. Earlier copies of the vault cannot derive
    /// those keys, so the bank must not be using any of them yet.
    pub fn add_archive_secret(&mut self, first_key_number: u32) -> Result<(), Error> {
        let secret =
            self.archive_secret.get_or_insert_with(|| ArchiveSecret { key: Secret::generate(), first_key_number });
        files::write_json(&self.path.join(ARCHIVE_SECRET), secret)?;
        self.roster.archive_secret_fingerprint = Some(secret.fingerprint());
        Ok(())
    }

    pub(crate) fn archive_key(&self, number: u32) -> Secret {
        archive_key(&self.keys, self.archive_secret.as_ref(), number)
    }

    /// The key for receipts that follows from one of its seeds.
    pub fn receipt_key_of(&self, seed: Fingerprint) -> Option<tallow_cashu::Point> {
        self.keys.secrets().receipt_key_of(seed)
    }

    /// Adds the seeds in a signer's `keys.json`, bundle or data folder, and says how many were new.
    pub fn import_seeds(&mut self, source: &Path) -> Result<usize, Error> {
        let before = self.keys.seeds().len();
        self.keys.import(source)?;
        self.keys.write(&self.path)?;
        Ok(self.keys.seeds().len() - before)
    }

    /// Adds a fresh authority, durably. Nobody trusts it yet.
    pub fn add_authority(&mut self) -> Result<Fingerprint, Error> {
        let authority = Authority::generate()?.export()?;
        let fingerprint = authority.fingerprint().at(&self.path)?;
        bundle::write_keyed(&self.path.join(format!("{AUTHORITY_PREFIX}-{fingerprint}.pem")), &authority)?;
        self.authority_keys.insert(fingerprint, authority);
        Ok(fingerprint)
    }

    /// An operator's credentials under these authorities, which are never written down.
    pub fn admin_credentials(&self, authorities: &Authorities) -> Result<Credentials, Error> {
        let identity = Identity::admin(self.genesis.charter.bank);
        let own = Authority::from_key(&self.issuer(authorities)?.key)?.issue(identity)?;
        Credentials::new(identity, &self.list(authorities)?, &own).at(&self.path)
    }

    /// Writes the trusted authorities into a bundle, and a certificate unless it has one from the present issuer.
    pub(crate) fn certify(&self, folder: &Path, identity: Identity) -> Result<(), Error> {
        files::write_atomically(&folder.join(AUTHORITIES), self.list(&self.authorities)?.as_bytes())?;
        let (issuer, path) = (self.issuer(&self.authorities)?, folder.join(IDENTITY));
        if bundle::read_keyed(&path).is_ok_and(|own| Credentials::new(identity, &issuer.certificate, &own).is_ok()) {
            return Ok(());
        }
        bundle::write_keyed(&path, &Authority::from_key(&issuer.key)?.issue(identity)?)
    }

    fn list(&self, authorities: &Authorities) -> Result<String, Error> {
        let certificates = authorities.trusted.iter().map(|each| Ok(self.authority(each)?.certificate.as_str()));
        Ok(list_authorities(authorities, &certificates.collect::<Result<Vec<_>, Error>>()?))
    }

    fn issuer(&self, authorities: &Authorities) -> Result<&KeyedCertificate, Error> {
        self.authority(authorities.trusted.first().ok_or("it trusts no authority").at(&self.path)?)
    }

    fn authority(&self, fingerprint: &Fingerprint) -> Result<&KeyedCertificate, Error> {
        let lack = || format!("it lacks the key of the authority {fingerprint}; restore it from a backup");
        self.authority_keys.get(fingerprint).ok_or_else(lack).at(&self.path)
    }
}

/// Credentials that are never written down, under the authorities that the folder `model` trusts.
///
/// It only reads the vault at `path`, so it needs no lock.
pub(crate) fn certify_like(path: &Path, model: &Path, identity: Identity) -> Result<Credentials, Error> {
    let (list, keys) = (files::read_text(&model.join(AUTHORITIES))?, read_authority_keys(path)?);
    let issuer = parse_authorities(&list).at(model)?.trusted.iter().find_map(|authority| keys.get(authority));
    let issuer = issuer.ok_or("it lacks the key of the bank's authority; restore a newer backup").at(path)?;
    Credentials::new(identity, &list, &Authority::from_key(&issuer.key)?.issue(identity)?).at(path)
}

fn read_authority_keys(vault: &Path) -> Result<BTreeMap<Fingerprint, KeyedCertificate>, Error> {
    let is_authority = |name: &str| name.starts_with(AUTHORITY_PREFIX) && name.ends_with(".pem");
    files::list(vault, is_authority)?.iter().map(|file| read_authority(file)).collect()
}

fn read_authority(path: &Path) -> Result<(Fingerprint, KeyedCertificate), Error> {
    let authority = bundle::read_keyed(path)?;
    Ok((authority.fingerprint().at(path)?, authority))
}

fn read_authorities(vault: &Path) -> Result<Authorities, Error> {
    let list = vault.join(AUTHORITIES);
    if list.exists() {
        return parse_authorities(&files::read_text(&list)?).at(&list);
    }
    // Format version 1 kept no list, and showed the step of a rotation in the names of its files.
    let other = VERSION_1_OTHERS.into_iter().find(|(_, name)| vault.join(name).exists());
    let names = [FIRST_AUTHORITY].into_iter().chain(other.map(|(_, name)| name));
    let trusted = names.map(|name| Ok(read_authority(&vault.join(name))?.0)).collect::<Result<_, Error>>()?;
    Ok(Authorities { version: other.map_or(0, |(step, _)| step), trusted })
}
