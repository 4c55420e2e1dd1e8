//! The files by which a bank is created once. [`tallow_admin::Founder`] has the rule.
//!
//! No one of these is enough. A permit is deleted from its bundle when it is used, but the bundle may be read-only or
//! be copied again. So the machine also keeps a record, which is lost only with the machine. For a new machine, the
//! operator's copy has been withdrawn by then, and any other copy expires.

use crate::error::{At, Error};
use crate::{Bundle, files};
use serde::{Deserialize, Serialize};
use std::path::{self, Path, PathBuf};
use tallow_admin::Permit;
use tallow_protocol::{Fingerprint, Timestamp};

pub(crate) const FILE: &str = "permit.json";

#[derive(Serialize, Deserialize)]
struct PermitFile {
    bank: Fingerprint,
    issued_at: Timestamp,
    expires_at: Timestamp,
}

pub(crate) fn write(bundle: &Path, bank: Fingerprint, Permit { issued_at, expires_at }: Permit) -> Result<(), Error> {
    files::write_json(&bundle.join(FILE), &PermitFile { bank, issued_at, expires_at })
}

/// Deletes a bundle's permit, if it has one.
pub(crate) fn withdraw(bundle: &Path) -> Result<(), Error> {
    let path = bundle.join(FILE);
    if path.exists() { files::remove(&path) } else { Ok(()) }
}

impl Bundle {
    /// Its permit to write the first log of its own bank.
    pub fn permit(&self) -> Result<Option<Permit>, Error> {
        let path = self.path.join(FILE);
        let file = path.exists().then(|| files::read_json::<PermitFile>(&path)).transpose()?;
        let file = file.filter(|file| file.bank == self.genesis.charter.bank);
        Ok(file.map(|PermitFile { issued_at, expires_at, .. }| Permit { issued_at, expires_at }))
    }

    /// Whether the machine's folder of `records` says that the permit was used.
    pub fn has_used_permit(&self, records: &Path) -> Result<bool, Error> {
        self.record_path(records).try_exists().at(records)
    }

    /// Records in `records` that the permit is used, and deletes it. It fails only if neither can be done, and returns
    /// the reason if the record alone is missing.
    pub fn use_permit(&self, records: Option<&Path>) -> Result<Option<Error>, Error> {
        let record = |records| files::write_atomically(&path::absolute(self.record_path(records)).at(records)?, b"");
        match (records.map(record), withdraw(&self.path)) {
            (Some(Ok(())), _) => Ok(None),
            (None, withdrawn) => withdrawn.map(|()| None),
            (Some(Err(error)), Ok(())) => Ok(Some(error)),
            (Some(Err(error)), Err(_)) => {
                let advice = "make it writable, or name a lasting folder outside the data with --used-permits";
                Err(Error::file(
                    &self.path,
                    format!("its permit can be neither deleted nor recorded ({error}); {advice}"),
                ))
            }
        }
    }

    fn record_path(&self, records: &Path) -> PathBuf {
        records.join(format!("tallow-permit-used-{}-{}", self.genesis.charter.bank, self.member.id))
    }
}
