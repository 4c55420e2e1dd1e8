//! The certificates with which commands reach the bank: `auditor/`, `operator/`, `admin/` and the vault's own.

use crate::error::{At, Error};
use crate::folder::VAULT;
use crate::{BankFolder, Plan, Vault, admin_settings, bundle, evidence, files, vault};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use tallow_protocol::{Fingerprint, NamedOperator, NodeId, Role};
use tallow_runtime::{Identity, Settings};

pub(crate) const ADMIN: &str = "admin";
pub(crate) const AUDITOR: &str = "auditor";
const OPERATOR: &str = "operator";
/// Holds `NAME/operator/` for each named operator.
const OPERATORS: &str = "operators";
const OPERATOR_FILE: &str = "operator.json";

#[derive(Serialize, Deserialize)]
struct OperatorFile {
    id: u32,
    /// Only for whoever opens the file. The log goes by the id, which is in the certificate.
    name: String,
}

impl BankFolder {
    /// Where commands keep what they know of the bank: `admin/`, unless only a lesser certificate is here.
    pub(crate) fn admin_path(&self) -> PathBuf {
        self.path().join(self.first_of([Role::Admin, Role::Operator, Role::Auditor]).name())
    }

    /// The certificate that commands use, unless they need a greater one. A named one comes first, so that the log has the name.
    pub fn role(&self) -> Role {
        self.first_of([Role::Operator, Role::Admin, Role::Auditor])
    }

    fn first_of(&self, roles: [Role; 3]) -> Role {
        roles.into_iter().find(|role| self.holds(*role)).unwrap_or(Role::Admin)
    }

    /// Whether the folder of a command's role is here.
    pub fn holds(&self, role: Role) -> bool {
        self.path().join(role.name()).exists()
    }

    /// What a command needs to reach the bank with [the usual certificate](Self::role).
    pub fn admin(&self, plan: &Plan) -> Result<Settings, Error> {
        self.settings_as(self.role(), plan)
    }

    /// What a command needs to reach the bank in this role. The vault's certificate has the id of the usual one.
    pub fn settings_as(&self, role: Role, plan: &Plan) -> Result<Settings, Error> {
        let own = if role == Role::Vault { self.role() } else { role };
        let path = self.path().join(own.name());
        let identity = identity_in(&path, own, bundle::read_genesis(&path)?.charter.bank)?;
        let credentials = match role {
            Role::Vault => vault::certify_like(&self.path().join(VAULT), &path, Identity { role, ..identity })?,
            _ => bundle::read_credentials(&path, identity)?,
        };
        Ok(admin_settings(plan, credentials, self.roster()?.members().to_vec()))
    }

    /// Writes a named operator's folder, and returns where.
    pub fn write_operator(&self, NamedOperator { id, name }: NamedOperator, vault: &Vault) -> Result<PathBuf, Error> {
        NamedOperator::check_name(&name).at(self.path())?;
        let path = self.path().join(OPERATORS).join(&name).join(OPERATOR);
        files::write_json(&path.join(OPERATOR_FILE), &OperatorFile { id: id.0, name })?;
        certify(&path, Role::Operator, vault).map(|()| path)
    }

    /// Deletes the folder of an operator who has been revoked, and says whether there was one.
    pub fn remove_operator(&self, name: &str) -> Result<bool, Error> {
        NamedOperator::check_name(name).at(self.path())?;
        let path = self.path().join(OPERATORS).join(name).join(OPERATOR);
        if !path.exists() {
            return Ok(false);
        }
        std::fs::remove_dir_all(&path).at(&path)?;
        // This fails if somebody keeps other files there, as it should.
        _ = path.parent().map(std::fs::remove_dir);
        Ok(true)
    }

    /// Brings `auditor/` and the named operators' folders up to date.
    pub(crate) fn certify_people(&self, vault: &Vault) -> Result<(), Error> {
        certify(&self.path().join(AUDITOR), Role::Auditor, vault)?;
        let operators = self.path().join(OPERATORS);
        let others = if operators.exists() { files::list(&operators, |_| true)? } else { Vec::new() };
        let folders = others.iter().map(PathBuf::as_path).chain([self.path()]).map(|parent| parent.join(OPERATOR));
        folders.filter(|it| it.join(OPERATOR_FILE).exists()).try_for_each(|it| certify(&it, Role::Operator, vault))
    }
}

fn identity_in(folder: &Path, role: Role, bank: Fingerprint) -> Result<Identity, Error> {
    let id = match role {
        Role::Operator => NodeId(files::read_json::<OperatorFile>(&folder.join(OPERATOR_FILE))?.id),
        Role::Auditor => tallow_protocol::AUDITOR,
        _ => tallow_protocol::ADMIN,
    };
    Ok(Identity { bank, role, id })
}

fn certify(folder: &Path, role: Role, vault: &Vault) -> Result<(), Error> {
    evidence::check_bank(folder, &vault.genesis.charter)?;
    vault.certify(folder, identity_in(folder, role, vault.genesis.charter.bank)?)?;
    bundle::write_genesis(folder, &vault.genesis)?;
    vault.roster.write(folder)
}
