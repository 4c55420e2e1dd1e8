//! Whether a node whose machine has a host name listens on IPv6.
//!
//! It does only if the name has no IPv4 address. IPv6 may be off, and a firewall may not cover it.

use std::future::pending;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;
use tallow_runtime::has_only_ipv6;
use tallow_setup::NodeSettings;

const LOOK_UP_PERIOD: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum Family {
    /// The settings stand.
    AsSet,
    Ipv6,
    /// This name could not be looked up, so the settings stand for now.
    Unknown(String),
}

impl Family {
    pub async fn look_up(own: &NodeSettings) -> Self {
        let Some(name) = &own.listen_name else { return Self::AsSet };
        match has_only_ipv6(name).await {
            Some(true) => Self::Ipv6,
            Some(false) => Self::AsSet,
            None => Self::Unknown(name.clone()),
        }
    }

    /// Ends if the node has started on IPv4, and its name then turns out to have only IPv6 addresses.
    pub async fn until_wrong(&self) {
        while let Self::Unknown(name) = self {
            tokio::time::sleep(LOOK_UP_PERIOD).await;
            match has_only_ipv6(name).await {
                Some(true) => return,
                Some(false) => break,
                None => {}
            }
        }
        pending().await
    }
}

/// Puts IPv6's wildcard in the place of IPv4's.
pub fn widen(own: &mut NodeSettings) {
    for address in [&mut own.listen, &mut own.metrics_listen] {
        if address.ip() == Ipv4Addr::UNSPECIFIED {
            address.set_ip(Ipv6Addr::UNSPECIFIED.into());
        }
    }
}
