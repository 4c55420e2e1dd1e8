//! What the files around a vault show of the bank, which may be more than a restored vault knows.

use crate::bundle::{self, AUTHORITIES};
use crate::error::Error;
use crate::{BankFolder, Bundle, Plan, Roster, SignerKeys, Vault, files, read_access};
use std::path::Path;
use tallow_admin::{Evidence, Source};
use tallow_protocol::{Authorities, Charter, Fingerprint};
use tallow_runtime::parse_authorities;

impl BankFolder {
    /// The seeds and authorities in every bundle here, and in the data folders of any nodes on this computer.
    pub fn evidence(&self, plan: &Plan, vault: &Vault) -> Result<Vec<Evidence>, Error> {
        let charter = &vault.genesis.charter;
        let mut evidence = Vec::new();
        for folder in self.node_folders()?.into_iter().chain([self.admin_path()]) {
            check_bank(&folder, charter)?;
            // A list that cannot be read holds no secret, so it is simply written again.
            let list = files::read_text(&folder.join(AUTHORITIES)).ok().and_then(|text| parse_authorities(&text).ok());
            evidence.push(seen_in(&folder, seeds_in(&folder, charter)?, list));
        }
        for node in &plan.nodes {
            let data_dir = bundle::beside(&self.bundle_path(node), &node.data_dir);
            let access = read_access(&data_dir, charter.bank).ok().flatten();
            evidence.push(seen_in(&data_dir, vault.keys.sealed_in(&data_dir), access.map(|it| it.authorities)));
        }
        Ok(evidence)
    }

    /// The newest list of members among the vault's, the operators' and the bundles'.
    pub(crate) fn newest_roster(&self, vault: &Vault) -> Result<Roster, Error> {
        let (mut roster, bank) = (vault.roster.clone(), vault.genesis.charter.bank);
        if bundle::read_genesis(&self.admin_path()).is_ok_and(|genesis| genesis.charter.bank == bank) {
            Roster::read(&self.admin_path()).into_iter().for_each(|other| roster.merge(other));
        }
        for bundle in self.node_folders()?.iter().filter_map(|folder| Bundle::open(folder).ok()) {
            if bundle.genesis.charter.bank == bank {
                roster.merge_bundled(bundle.settings.members);
            }
        }
        Ok(roster)
    }
}

fn seen_in(folder: &Path, seeds: Vec<Fingerprint>, authorities: Option<Authorities>) -> Evidence {
    Evidence { source: Source::File(folder.display().to_string()), seeds, authorities: authorities.unwrap_or_default() }
}

/// Refuses to touch a folder that was written for another bank.
pub(crate) fn check_bank(folder: &Path, charter: &Charter) -> Result<(), Error> {
    match bundle::read_genesis(folder) {
        Ok(genesis) if genesis.charter.bank != charter.bank => Err(Error::file(
            folder,
            "it belongs to another bank than this folder's; keep each bank in a folder of its own",
        )),
        _ => Ok(()),
    }
}

/// The seeds in a bundle, even one that is only half written.
fn seeds_in(folder: &Path, charter: &Charter) -> Result<Vec<Fingerprint>, Error> {
    let path = folder.join(SignerKeys::FILE);
    match path.exists().then(|| SignerKeys::read(folder)) {
        None => Ok(Vec::new()),
        Some(Ok(keys)) if keys.belong_to(charter) => Ok(keys.seeds()),
        Some(Ok(_)) => Err(Error::file(&path, "it is damaged or another bank's, so it is not replaced; move it away")),
        Some(Err(Error::File { path, cause })) => Err(Error::file(
            &path,
            format!("{cause}. It may hold a seed that the vault lacks; mend it, or move it away"),
        )),
        Some(Err(error)) => Err(error),
    }
}

/// Refuses to replace or delete a bundle that holds a secret which the vault does not.
pub(crate) fn check_replaceable(folder: &Path, vault: &Vault) -> Result<(), Error> {
    check_bank(folder, &vault.genesis.charter)?;
    let evidence = seen_in(folder, seeds_in(folder, &vault.genesis.charter)?, None);
    Ok(vault.holdings().check_seeds(&[evidence])?)
}
