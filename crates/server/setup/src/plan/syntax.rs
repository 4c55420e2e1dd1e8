//! `bank.toml` as it is written. `example.toml` explains each key.

use serde::Deserialize;
use serde::de::{self, Deserializer, MapAccess, Visitor};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU16;
use std::ops::Range;
use std::path::PathBuf;
use toml::Spanned;

/// Read first, since another version may have other keys.
#[derive(Deserialize)]
pub struct Version {
    pub version: Spanned<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    #[serde(rename = "version")]
    _version: u32,
    pub bank: Bank,
    #[serde(default)]
    pub epochs: Epochs,
    #[serde(default)]
    pub limits: Limits,
    pub public: Spanned<Public>,
    pub keys: Option<Spanned<Keys>>,
    pub kubernetes: Option<Spanned<Kubernetes>>,
    pub machine: Vec<Machine>,
    archive: Option<Spanned<ArchiveOrWord>>,
}

impl File {
    /// The word in an `archive = "none"` before the first section.
    pub fn no_archive(&self) -> Option<Spanned<String>> {
        let archive = self.archive.as_ref()?;
        let ArchiveOrWord::Word(word) = archive.get_ref() else { return None };
        Some(Spanned::new(archive.span(), word.clone()))
    }

    pub fn archive_table(&self) -> Option<(&Archive, Range<usize>)> {
        let archive = self.archive.as_ref()?;
        if let ArchiveOrWord::Archive(table) = archive.get_ref() { Some((table, archive.span())) } else { None }
    }
}

enum ArchiveOrWord {
    Archive(Box<Archive>),
    Word(String),
}

/// An untagged enum would hide which key of the table is wrong.
impl<'de> Deserialize<'de> for ArchiveOrWord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Either;
        impl<'de> Visitor<'de> for Either {
            type Value = ArchiveOrWord;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("a section with a `url`, or \"none\"")
            }

            fn visit_str<E: de::Error>(self, word: &str) -> Result<Self::Value, E> {
                Ok(ArchiveOrWord::Word(word.into()))
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
                Box::deserialize(de::value::MapAccessDeserializer::new(map)).map(ArchiveOrWord::Archive)
            }
        }
        deserializer.deserialize_any(Either)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    pub url: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub credentials: Option<PathBuf>,
    pub role: Option<String>,
    pub sts_endpoint: Option<String>,
    pub token_file: Option<String>,
    pub key_number: Option<u32>,
    pub base_every: Option<String>,
    pub scrub_every: Option<String>,
    pub at_risk: Option<AtRisk>,
    // It lets the bank's time catch up after an outage with no operator. It is off since only the operator knows where the
    // server gets its time, so turn it on if that is no source that the bank's machines use. See docs/time.md.
    #[serde(default)]
    pub independent_clock: bool,
}

/// An amount, or `None` for "unlimited".
#[derive(Clone, Copy)]
pub struct AtRisk(pub Option<u64>);

impl<'de> Deserialize<'de> for AtRisk {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Given {
            Amount(u64),
            Word(String),
        }
        match Given::deserialize(deserializer) {
            Ok(Given::Amount(amount)) => Ok(Self(Some(amount))),
            Ok(Given::Word(word)) if word == "unlimited" => Ok(Self(None)),
            _ => Err(de::Error::custom("`at_risk` is a whole amount in the smallest unit, or \"unlimited\"")),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    pub name: Spanned<String>,
    pub unit: Option<Spanned<String>>,
    #[serde(default)]
    pub fee_ppk: u32,
    #[serde(default)]
    pub contacts: BTreeMap<Spanned<String>, Spanned<String>>,
    pub notice: Option<Spanned<String>>,
    // It allows short retry windows and any number of keysets, so that a trial sees epochs turn in seconds. There is no
    // gain to measure. It is off since such a bank breaks the promise of 30 days, so turn it on only for one that holds
    // no real money. See journal/setting-up.md.
    #[serde(default)]
    pub dev: bool,
    pub archive: Option<Spanned<String>>,
    pub heal_after: Option<Spanned<String>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epochs {
    pub active: Option<Spanned<String>>,
    pub spendable: Option<Spanned<String>>,
    pub retry_window: Option<Spanned<String>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub deposit: Option<u64>,
    pub payout: Option<u64>,
    pub issue: Option<u64>,
    pub outstanding: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Public {
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    // It lets a proxy end TLS, which spares gateways the handshakes. That gain was not measured by itself. It is off
    // since coins then travel in the clear as far as the proxy, so turn it on only with one in front, on a private
    // network. See journal/http-cost.md.
    #[serde(default)]
    pub proxy: bool,
    // It lets a gateway tell a proxy's clients apart, so that a flood is held against its sender alone. That gain was
    // not measured by itself. It is empty since whoever is listed can claim any address, so list only your own proxies.
    // See journal/one-client.md.
    #[serde(default)]
    pub trusted_proxies: Vec<Spanned<String>>,
    pub url: Option<Spanned<String>>,
    pub authority: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    pub file: Option<PathBuf>,
    pub command: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Kubernetes {
    pub namespace: Spanned<String>,
    pub image: Spanned<String>,
    pub image_pull_secret: Option<Spanned<String>>,
    pub storage_class: Option<Spanned<String>>,
    pub zone_label: Option<Spanned<String>>,
    #[serde(default)]
    pub operators: Vec<Spanned<String>>,
    pub secret_provider_class: Option<Spanned<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub name: Spanned<String>,
    pub zone: Spanned<String>,
    pub address: Option<Spanned<String>>,
    pub listen: Option<IpAddr>,
    pub data: Option<Spanned<PathBuf>>,
    pub node: Vec<Node>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub role: Spanned<String>,
    pub name: Option<Spanned<String>>,
    pub port: Option<NonZeroU16>,
    pub metrics_port: Option<NonZeroU16>,
    pub address: Option<Spanned<String>>,
    pub listen: Option<IpAddr>,
    pub url: Option<Spanned<String>>,
    pub data: Option<Spanned<PathBuf>>,
    pub threads: Option<Spanned<usize>>,
    pub memory: Option<Spanned<String>>,
    pub log_budget: Option<Spanned<String>>,
    pub spare: Option<Spanned<bool>>,
    pub replicas: Option<Spanned<usize>>,
    pub disk: Option<Spanned<String>>,
}
