//! `bank.toml` as it is written. `example.toml` explains each key.

use serde::Deserialize;
use std::net::IpAddr;
use std::num::NonZeroU16;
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
    pub public: Spanned<Public>,
    pub machine: Vec<Machine>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    pub name: Spanned<String>,
    pub unit: Option<Spanned<String>>,
    #[serde(default)]
    pub fee_ppk: u32,
    // It allows short retry windows and any number of keysets, so that a trial sees epochs turn in seconds. There is no
    // gain to measure. It is off since such a bank breaks the promise of 30 days, so turn it on only for one that holds
    // no real money. See journal/setting-up.md.
    #[serde(default)]
    pub dev: bool,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epochs {
    pub active: Option<Spanned<String>>,
    pub spendable: Option<Spanned<String>>,
    pub retry_window: Option<Spanned<String>>,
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
pub struct Machine {
    pub name: Spanned<String>,
    pub zone: Spanned<String>,
    pub address: Spanned<String>,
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
}
