//! Says which client a request is from. Addresses go no further than this file, which gives out only keyed hashes.

use ipnet::IpNet;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use tallow_gateway::Caller;

pub(crate) struct Callers {
    proxies: Vec<IpNet>,
    hasher: RandomState,
}

impl Callers {
    pub(crate) fn new(trusted_proxies: Vec<IpNet>) -> Self {
        Self { proxies: trusted_proxies, hasher: RandomState::new() }
    }

    pub(crate) fn is_proxy(&self, address: IpAddr) -> bool {
        self.proxies.iter().any(|proxy| proxy.contains(&address.to_canonical()))
    }

    /// The client of the connection with this number.
    pub(crate) fn direct(&self, address: IpAddr, connection: u64) -> Caller {
        // One IPv6 customer may have a whole /48.
        Caller { network: self.prefix(address, 48), connection }
    }

    /// The client that a trusted proxy names in these lines of `X-Forwarded-For`.
    ///
    /// Each proxy appends the address of its own peer, and a client can write anything before those. So the client is
    /// the last address that is not a trusted proxy's.
    pub(crate) fn forwarded<'a>(&self, lines: impl DoubleEndedIterator<Item = &'a [u8]>) -> Option<Caller> {
        let hops = lines.rev().flat_map(|line| line.rsplit(|&byte| byte == b','));
        let address = hops.map(parse).find(|hop| hop.is_none_or(|address| !self.is_proxy(address)))??;
        Some(self.direct(address, self.prefix(address, 64)))
    }

    fn prefix(&self, address: IpAddr, ipv6_bits: u32) -> u64 {
        match address.to_canonical() {
            IpAddr::V4(address) => self.hasher.hash_one(address),
            IpAddr::V6(address) => self.hasher.hash_one(address.to_bits() >> (128 - ipv6_bits)),
        }
    }
}

/// Some proxies give the port as well.
fn parse(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.parse().map(|address: SocketAddr| address.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_client_is_the_last_address_that_is_not_a_proxy() {
        let callers = Callers::new(vec!["10.0.0.0/8".parse().unwrap()]);
        let named = |lines: &[&str]| callers.forwarded(lines.iter().map(|line| line.as_bytes()));
        let client = named(&["192.0.2.1"]);
        assert!(client.is_some() && client != named(&["192.0.2.2"]));
        let spellings: [&[&str]; 4] = [
            &["192.0.2.9, 192.0.2.1,10.1.1.1"],
            &["forged", "192.0.2.1:80"],
            &["::ffff:192.0.2.1"],
            &["192.0.2.1", "10.0.0.1"],
        ];
        spellings.iter().for_each(|lines| assert_eq!(named(lines), client, "{lines:?}"));
        assert_eq!([named(&[]), named(&["10.0.0.1"]), named(&["192.0.2.1, unknown"])], [None; 3]);

        let [one, same_link, same_site] =
            ["2001:db8::1", "[2001:db8::2]:80", "2001:db8:0:1::1"].map(|address| named(&[address]).unwrap());
        assert!(one == same_link && one != same_site && one.network == same_site.network);
    }
}
