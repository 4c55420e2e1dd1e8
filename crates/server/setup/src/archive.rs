//! `archive.json`: all that a sequencer, a store or an operator needs to use the bank's archive.

use crate::error::{At, Error};
use crate::keys::Secret;
use crate::plan::PlannedS3;
use crate::{BankFolder, PlannedArchive, PlannedCredentials, Vault, credentials, files};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tallow_archive::{Archive, Key, Schedule};
use tallow_bucket::{Place, RealBucket, S3Access, S3Credentials, WebIdentity};

pub(crate) const FILE: &str = "archive.json";
/// In the vault, while the bank moves: the access to the archive that it is leaving.
const FORMER_FILE: &str = "archive-former.json";

/// Whoever has it can read the archive, and forge a restore.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct ArchiveAccess {
    url: String,
    key: Secret,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    s3: Option<S3Access>,
    /// How often each range gets a new base, in seconds.
    base_seconds: u64,
    /// Within how many seconds every object is read. Releases before 0.7.0 left it out.
    scrub_seconds: Option<u64>,
    /// What a new bank begins with. Afterwards only its log says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_risk: Option<u64>,
    /// Releases from 0.7.0 on set it. See [`Archive::unstamped`].
    #[serde(default)]
    pub is_stamped: bool,
    /// In a sequencer's bundle, the archive that the bank writes to as well until this one is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    former: Option<Box<Self>>,
}

fn s3_access(s3: &PlannedS3) -> Result<S3Access, Error> {
    let credentials = match &s3.credentials {
        PlannedCredentials::File(path) => credentials::read(path).map(|(id, secret)| S3Credentials::key(id, secret))?,
        PlannedCredentials::Role(identity) => S3Credentials::Role(identity.clone()),
    };
    let (endpoint, region) = (s3.endpoint.clone(), s3.region.clone());
    Ok(S3Access { endpoint, region, credentials, has_independent_clock: s3.has_independent_clock })
}

impl BankFolder {
    /// Puts the plan's credentials wherever this folder has others for the same server, if only the plan's work at that place.
    /// It changes nothing else, and returns whether it has changed any.
    pub fn replace_refused_credentials(&self, planned: &PlannedArchive, vault: &Vault) -> Result<bool, Error> {
        let Some(new) = planned.s3.as_ref().map(s3_access).transpose()? else { return Ok(false) };
        let (in_vault, mut refused) = ([FILE, FORMER_FILE].map(|name| vault.path.join(name)), Vec::new());
        for path in &in_vault {
            let Some(mut access) = ArchiveAccess::read_file(path)? else { continue };
            let old = access.open()?;
            if access.sign_as(&new) && old.probe().is_err() && access.open()?.probe().is_ok() {
                refused.push(access.url);
            }
        }
        if refused.is_empty() {
            return Ok(false);
        }
        // The vault comes last, so that a run which is cut short is repeated in full.
        for path in self.bundle_paths()?.iter().map(|bundle| bundle.join(FILE)).chain(in_vault) {
            let Some(mut access) = ArchiveAccess::read_file(&path)? else { continue };
            let replace = |access: &mut ArchiveAccess| _ = refused.contains(&access.url) && access.sign_as(&new);
            access.former.as_deref_mut().into_iter().for_each(replace);
            replace(&mut access);
            ArchiveAccess::write_file(Some(&access), &path)?;
        }
        Ok(true)
    }
}

impl ArchiveAccess {
    /// Takes these credentials if they are for the same server, and says whether its own were others.
    fn sign_as(&mut self, new: &S3Access) -> bool {
        let own = self.s3.as_mut().filter(|own| own.endpoint == new.endpoint && own.credentials != new.credentials);
        own.map(|own| own.credentials = new.credentials.clone()).is_some()
    }

    /// The key follows from secrets that never change, so an old backup of the vault opens the archive too. Only a bank from before
    /// release 0.6.0 [gains one](Vault::add_archive_secret), once.
    pub fn new(planned: &PlannedArchive, vault: &Vault) -> Result<Self, Error> {
        Ok(Self {
            url: planned.url.clone(),
            key: vault.archive_key(planned.key_number),
            s3: planned.s3.as_ref().map(s3_access).transpose()?,
            base_seconds: planned.base_seconds,
            scrub_seconds: Some(planned.scrub_seconds),
            at_risk: planned.at_risk,
            is_stamped: true,
            former: None,
        })
    }

    /// The same for a sequencer, which also gets the archive that the bank is leaving.
    pub(crate) fn for_sequencer(planned: &PlannedArchive, vault: &Vault) -> Result<Self, Error> {
        let (own, mut former) = (Self::new(planned, vault)?, Self::former(vault)?);
        // After a theft, the access key is replaced together with the archive's key.
        former.iter_mut().filter(|it| it.is_at(planned)).for_each(|it| it.s3.clone_from(&own.s3));
        Ok(Self { former: former.map(Box::new), ..own })
    }

    /// That of the archive which the bank is leaving, if the vault has [kept](Self::keep_as_former) one.
    pub fn former(vault: &Vault) -> Result<Option<Self>, Error> {
        Self::read_file(&vault.path.join(FORMER_FILE))
    }

    /// Has the sequencers' next bundles name this archive beside the plan's, or none.
    pub fn keep_as_former(access: Option<&Self>, vault: &Vault) -> Result<(), Error> {
        Self::write_file(access, &vault.path.join(FORMER_FILE))
    }

    /// That of a bundle, or of the vault, if the bank has an archive.
    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        Self::read_file(&folder.join(FILE))
    }

    fn read_file(path: &Path) -> Result<Option<Self>, Error> {
        path.try_exists().at(path)?.then(|| files::read_secret_json(path)).transpose()
    }

    pub(crate) fn write(access: Option<&Self>, folder: &Path) -> Result<(), Error> {
        Self::write_file(access, &folder.join(FILE))
    }

    fn write_file(access: Option<&Self>, path: &Path) -> Result<(), Error> {
        match access {
            Some(access) => files::write_json(path, access),
            None if path.exists() => files::remove(path),
            None => Ok(()),
        }
    }

    /// Whether it names the place that a plan does.
    pub(crate) fn is_at(&self, planned: &PlannedArchive) -> bool {
        self.url == planned.url && self.s3.as_ref().map(|it| &it.endpoint) == planned.s3.as_ref().map(|it| &it.endpoint)
    }

    /// Whether it has the plan's key, by the vault in this folder.
    pub(crate) fn has_planned_key(&self, planned: &PlannedArchive, vault: &Path) -> Result<bool, Error> {
        Ok(self.key == crate::vault::read_archive_key(vault, planned.key_number)?)
    }

    /// The role that it takes, if it has no access key.
    pub fn role(&self) -> Option<&WebIdentity> {
        if let S3Credentials::Role(identity) = &self.s3.as_ref()?.credentials { Some(identity) } else { None }
    }

    /// The role that it takes at the archive which the bank is leaving.
    pub fn former_role(&self) -> Option<&WebIdentity> {
        self.former.as_ref()?.role()
    }

    /// Whether it encrypts with the same key.
    pub fn has_key_of(&self, other: &Self) -> bool {
        self.key == other.key
    }

    /// Whether it has the same server, region and credentials.
    pub fn calls_like(&self, other: &Self) -> bool {
        self.s3 == other.s3
    }

    /// How often stores write bases, and how fast they scrub.
    pub fn schedule(&self) -> Schedule {
        let scrub_seconds = self.scrub_seconds.unwrap_or(Schedule::default().scrub_seconds);
        Schedule { base_seconds: self.base_seconds, scrub_seconds }
    }

    /// It asks nothing of the bucket yet.
    pub fn open(&self) -> Result<Archive, Error> {
        let bucket = RealBucket::new(&self.url, self.s3.as_ref()).at(Path::new(&self.url))?;
        let archive = Archive::new(Arc::new(bucket), Key::new(self.key.bytes()));
        Ok(match &self.former {
            Some(former) => archive.after(former.open()?),
            None => archive,
        })
    }
}

impl PlannedArchive {
    /// How often stores write bases, and how fast they scrub.
    pub fn schedule(&self) -> Schedule {
        Schedule { base_seconds: self.base_seconds, scrub_seconds: self.scrub_seconds }
    }

    /// The folder of a `file://` archive. Nodes never create it, since a missing one may be a file system that is not mounted.
    pub fn folder(&self) -> Option<PathBuf> {
        if let Ok(Place::Folder(folder)) = Place::parse(&self.url) { Some(folder) } else { None }
    }

    /// Creates that folder, if this computer has the one above it.
    pub fn create_folder(&self) -> Result<(), Error> {
        let folder = self.folder().filter(|folder| folder.parent().is_some_and(Path::is_dir));
        folder.map_or(Ok(()), |folder| files::create_folder(&folder).at(&folder))
    }
}
