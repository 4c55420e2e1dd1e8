//! The folder from which one node starts.

use crate::error::{At, Error};
use crate::{KeySource, SignerKeys, files};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Component, Path, PathBuf};
use tallow_protocol::{
    Fingerprint, Member, Role, View,
    old::{v1, v4, v5},
};
use tallow_runtime::{Credentials, Identity, KeyedCertificate};

pub(crate) const SETTINGS: &str = "node.json";
pub(crate) const AUTHORITIES: &str = "authorities.pem";
/// A certificate and its key share a file, so that they are replaced together.
pub(crate) const IDENTITY: &str = "identity.pem";
const GENESIS: &str = "genesis";
/// It stays at that of release 0.5.0, because an installed program reads its bundle before it hands over to a staged one.
const GENESIS_VERSION: u32 = 3;
const GENESIS_MAGIC: &[u8; 8] = b"TALLOWGN";

/// How one node runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSettings {
    /// Which of the members it is.
    pub name: String,
    /// Where it serves other nodes or, if it is a gateway, the public.
    pub listen: SocketAddr,
    /// Where it serves `/metrics`, `/health` and `/ready`.
    pub metrics_listen: SocketAddr,
    /// The `host:port` whose addresses decide whether those two are to take IPv6, if the plan left that open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listen_name: Option<String>,
    /// Whether it refuses to begin its data among the bundles. Those of releases up to 0.3.0 do not, since a bank that
    /// already has its data there can get no new ones, and must still refill a lost disk.
    #[serde(default)]
    pub guards_data: bool,
    /// The folder of its state. A relative path starts from the folder that holds the bundle.
    pub data_dir: PathBuf,
    /// How many threads it computes on, if the plan says.
    pub threads: Option<usize>,
    /// How many nodes share its machine, itself included.
    pub machine_nodes: usize,
    /// A store's memory budget.
    pub memory_bytes: u64,
    /// How much log a sequencer keeps for a store or an archive that is away, if the plan says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_budget_bytes: Option<u64>,
    /// How long a sequencer waits for a silent store, if the plan says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heal_after: Option<crate::HealAfter>,
    /// What a gateway shows to the public, unless a proxy is in front.
    pub public_tls: Option<PublicTls>,
    /// The peers that a gateway believes about whose request they forward.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<ipnet::IpNet>,
    /// Whether a gateway says that the bank's money is only for trying things out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_demo: bool,
    /// Where a signer gets its keys, if the bundle has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_source: Option<KeySource>,
    /// The seeds that the vault has, and that such a source should therefore give.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<Fingerprint>,
    /// Addresses to dial in place of members' own, by name.
    pub routes: BTreeMap<String, String>,
    /// The members when the bundle was written.
    #[serde(with = "crate::roster::members")]
    pub members: Vec<Member>,
}

/// PEM files on a gateway's machine. A relative path starts from the folder that holds the bundle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicTls {
    /// The chain, the gateway's own certificate first.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

/// One node's settings, certificate and, for a signer, keys.
#[derive(Clone, Debug)]
pub struct Bundle {
    /// Where it is.
    pub path: PathBuf,
    /// The node.
    pub member: Member,
    /// How it runs, with every path absolute.
    pub settings: NodeSettings,
    /// The bank as it was created.
    pub genesis: View,
}

impl Bundle {
    /// Reads all but the secrets.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let path = path.canonicalize().at(path)?;
        let file = path.join(SETTINGS);
        let mut settings: NodeSettings = files::read_json(&file)?;
        let member = settings.members.iter().find(|member| member.name == settings.name).cloned();
        let member = member.ok_or("the node is not among the members").at(&file)?;
        // A running node then needs no link that is among the bundles, which the next copy of those removes.
        settings.data_dir = without_links(&beside(&path, &settings.data_dir));
        if let Some(PublicTls { certificate, key }) = &mut settings.public_tls {
            (*certificate, *key) = (beside(&path, certificate), beside(&path, key));
        }
        Ok(Self { genesis: read_genesis(&path)?, path, member, settings })
    }

    /// The bundles in a machine's folder, in order of name.
    pub fn paths_in(machine: &Path) -> Result<Vec<PathBuf>, Error> {
        let mut paths = files::list(machine, |_| true)?;
        paths.retain(|path| path.join(SETTINGS).exists());
        Ok(paths)
    }

    /// Whether its data is in its machine's folder, which is copied over with every change of keys or members.
    ///
    /// A bundle that has been renamed, or is mounted at the root, is in no such folder.
    pub fn has_data_among_bundles(&self) -> bool {
        let machine = self.path.parent().filter(|it| it.parent().is_some() && self.path.ends_with(&self.member.name));
        machine.is_some_and(|machine| self.settings.data_dir.starts_with(machine))
    }

    /// Refuses to begin a log or a store's records where a copy of the bundles would erase them.
    pub fn check_new_data(&self) -> Result<(), Error> {
        let data_dir = &self.settings.data_dir;
        let is_new = || data_dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
        if matches!(self.member.role, Role::Sequencer | Role::Store) && self.has_data_among_bundles() && is_new() {
            let cause = "it is inside the machine's folder of bundles, where each copy of those would erase the bank's \
                         records; in bank.toml set `data` to a folder outside it, such as \"/var/lib/tallow\", run \
                         `tallow bundles`, and copy them again; or, if the bank exists, put a symbolic link to such a \
                         folder in its place";
            return Err(Error::file(data_dir, cause));
        }
        Ok(())
    }

    /// Its certificate, and the authorities that it trusts.
    pub fn credentials(&self) -> Result<Credentials, Error> {
        let identity = Identity { bank: self.genesis.charter.bank, role: self.member.role, id: self.member.id };
        read_credentials(&self.path, identity)
    }

    /// The files that the node runs from, by name. They include neither a permit nor a program.
    pub fn files_to_run(&self) -> Result<BTreeMap<String, Vec<u8>>, Error> {
        self.files(&[SETTINGS, GENESIS, AUTHORITIES, IDENTITY, SignerKeys::FILE, crate::archive::FILE])
    }

    /// The files that `tallow format` reads.
    pub fn files_to_format(&self) -> Result<BTreeMap<String, Vec<u8>>, Error> {
        self.files(&[SETTINGS, GENESIS, crate::permit::FILE])
    }

    fn files(&self, names: &[&str]) -> Result<BTreeMap<String, Vec<u8>>, Error> {
        let paths = names.iter().map(|name| (name, self.path.join(name))).filter(|(_, path)| path.exists());
        paths.map(|(name, path)| Ok((name.to_string(), std::fs::read(&path).at(&path)?))).collect()
    }

    /// A signer's secrets. Call it only on that signer's machine, since it may run the plan's command.
    pub fn signer_keys(&self) -> Result<SignerKeys, Error> {
        self.settings.key_source.as_ref().map_or_else(|| SignerKeys::read(&self.path), KeySource::fetch)
    }

    /// The seeds that a signer's bundle holds, or lists for its source of keys.
    pub fn seeds(&self) -> Result<Vec<Fingerprint>, Error> {
        match self.settings.key_source {
            Some(_) => Ok(self.settings.seeds.clone()),
            None => SignerKeys::read(&self.path).map(|keys| keys.seeds()),
        }
    }
}

pub(crate) fn beside(bundle: &Path, path: &Path) -> PathBuf {
    let mut base = bundle.parent().unwrap_or(bundle);
    let mut path = path;
    // The bundle's path has no links in it, so going up can be done by name.
    while let (Ok(rest), Some(parent)) = (path.strip_prefix(".."), base.parent()) {
        (path, base) = (rest, parent);
    }
    base.join(path)
}

/// Follows the links in as much of an absolute path as exists.
fn without_links(path: &Path) -> PathBuf {
    let resolve = |base: &Path| Some(by_name(&base.canonicalize().ok()?.join(path.strip_prefix(base).ok()?)));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}

/// Where an absolute path leads if it has no links.
pub(crate) fn by_name(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    path.components().for_each(|part| if part == Component::ParentDir { _ = plain.pop() } else { plain.push(part) });
    plain
}

pub(crate) fn read_credentials(folder: &Path, identity: Identity) -> Result<Credentials, Error> {
    let authorities = files::read_text(&folder.join(AUTHORITIES))?;
    Credentials::new(identity, &authorities, &read_keyed(&folder.join(IDENTITY))?).at(&folder.join(IDENTITY))
}

pub(crate) fn read_keyed(path: &Path) -> Result<KeyedCertificate, Error> {
    const END: &str = "-----END CERTIFICATE-----";
    let text = files::read_secret(path)?;
    let (certificate, key) = text.split_once(END).ok_or("it holds no certificate").at(path)?;
    Ok(KeyedCertificate { certificate: format!("{certificate}{END}\n"), key: key.trim_start().to_owned().into() })
}

pub(crate) fn write_keyed(path: &Path, keyed: &KeyedCertificate) -> Result<(), Error> {
    let text = zeroize::Zeroizing::new([keyed.certificate.as_str(), &keyed.key].concat());
    files::write_atomically(path, text.as_bytes())
}

pub(crate) fn write_genesis(folder: &Path, genesis: &View) -> Result<(), Error> {
    files::write_hashed(&folder.join(GENESIS), GENESIS_MAGIC, GENESIS_VERSION, &v5::genesis(genesis))
}

pub(crate) fn read_genesis(folder: &Path) -> Result<View, Error> {
    let path = folder.join(GENESIS);
    match files::read_hashed(&path, GENESIS_MAGIC, GENESIS_VERSION)? {
        (1, view) => borsh::from_slice::<v1::View>(&view).map(View::from).at(&path),
        (2, view) => borsh::from_slice::<v4::View>(&view).map(View::from).at(&path),
        (_, view) => v5::whole(&view, v5::view).at(&path),
    }
}
