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
    #[serde(default)]
    pub proxy: bool,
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
