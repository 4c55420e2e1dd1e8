//! The connections to one host, which move on when its name does, or when its address stops being of use.
//!
//! `ureq` leaves an address only when TCP fails, and closes only idle connections. A client that keeps asking would stay for
//! ever with a proxy that answers 502, although the name has since moved or has another address.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use ureq::Agent;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

/// Failures close no connections that are younger than this, or an overloaded bank would get a handshake with each retry.
const LIFE_MIN: Duration = Duration::from_secs(2);
/// An old address may go on giving answers that look sound, such as another bank's.
const LIFE_MAX: Duration = Duration::from_secs(60);
/// `ureq` looks a host up for every request, even on an open connection, and starts a thread to do so. A pool reuses the answer
/// for this long.
const LOOKUP_LASTS: Duration = Duration::from_secs(1);

/// A pool of connections, which is replaced as a whole. Requests in flight end on the old one.
pub struct Connections {
    /// With the time at which it was made.
    pool: Mutex<(Agent, Instant)>,
    addresses: Addresses,
    /// A host that is an IP address has nowhere to move, so its connections are kept.
    is_named: bool,
}

impl Connections {
    pub fn new(config: Config, is_named: bool, resolver: impl Resolver) -> Self {
        let addresses = Addresses { resolver: Arc::new(resolver), order: Arc::default(), latest: Arc::default() };
        Self { pool: Mutex::new((addresses.agent(config), Instant::now())), addresses, is_named }
    }

    /// The pool for a request that begins `now`.
    pub fn agent(&self, now: Instant) -> Agent {
        let mut pool = lock(&self.pool);
        if self.is_named && now >= pool.1 + LIFE_MAX {
            *pool = (self.addresses.agent(pool.0.config().clone()), now);
        }
        pool.0.clone()
    }

    /// Moves to the name's next address, because a request that `began` then has had no useful answer. A request that is
    /// older than the pool says nothing about the present address.
    pub fn leave(&self, began: Instant, now: Instant) {
        let mut pool = lock(&self.pool);
        if self.is_named && began >= pool.1 && now >= pool.1 + LIFE_MIN {
            self.addresses.put_first_last();
            *pool = (self.addresses.agent(pool.0.config().clone()), now);
        }
    }
}

/// Gives a name's addresses in an order of its own, since name servers may shuffle them.
#[derive(Clone, Debug)]
struct Addresses {
    resolver: Arc<dyn Resolver>,
    order: Arc<Mutex<Vec<SocketAddr>>>,
    /// Each pool has its own, so a new pool asks afresh.
    latest: Arc<Mutex<Option<Lookup>>>,
}

#[derive(Debug)]
struct Lookup {
    /// The host's, or its proxy's.
    uri: Uri,
    found: ResolvedSocketAddrs,
    at: Instant,
}

impl Addresses {
    fn agent(&self, config: Config) -> Agent {
        Agent::with_parts(config, DefaultConnector::default(), Self { latest: Arc::default(), ..self.clone() })
    }

    fn put_first_last(&self) {
        let mut order = lock(&self.order);
        if !order.is_empty() {
            order.rotate_left(1);
        }
    }
}

impl Resolver for Addresses {
    fn resolve(&self, uri: &Uri, config: &Config, timeout: NextTimeout) -> Result<ResolvedSocketAddrs, ureq::Error> {
        if let Some(latest) = &*lock(&self.latest)
            && (latest.uri.scheme(), latest.uri.authority()) == (uri.scheme(), uri.authority())
            && latest.at.elapsed() < LOOKUP_LASTS
        {
            return Ok(latest.found.clone());
        }
        let (at, mut found) = (Instant::now(), self.resolver.resolve(uri, config, timeout)?);
        let mut order = lock(&self.order);
        found.sort_by_key(|address| order.iter().position(|known| known == address).unwrap_or(usize::MAX));
        *order = found.to_vec();
        *lock(&self.latest) = Some(Lookup { uri: uri.clone(), found: found.clone(), at });
        Ok(found)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::atomic::{AtomicUsize, Ordering};

    /// Stands in for the name servers. Like many, it gives its addresses in another order each time.
    #[derive(Clone, Debug, Default)]
    pub struct Name(Arc<Mutex<Vec<SocketAddr>>>);

    impl Name {
        pub fn point(&self, addresses: &[SocketAddr]) {
            *lock(&self.0) = addresses.into();
        }
    }

    impl Resolver for Name {
        fn resolve(&self, _: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, ureq::Error> {
            let (mut addresses, mut found) = (lock(&self.0), self.empty());
            addresses.iter().for_each(|address| found.push(*address));
            addresses.reverse();
            Ok(found)
        }
    }

    /// Answers every GET with this status, and closes no connection. Returns its address and its count of connections.
    pub fn server(status: u16) -> (SocketAddr, Arc<AtomicUsize>) {
        let (listener, count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
        let handle = (listener.local_addr().unwrap(), Arc::clone(&count));
        std::thread::spawn(move || {
            for stream in listener.incoming().map(Result::unwrap) {
                count.fetch_add(1, Ordering::Relaxed);
                std::thread::spawn(move || {
                    for _ in BufReader::new(&stream).lines().map_while(Result::ok).filter(String::is_empty) {
                        _ = (&stream).write_all(format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n").as_bytes());
                    }
                });
            }
        });
        handle
    }

    /// Connections to a name with these addresses, and the time at which they were made.
    fn connections(addresses: &[SocketAddr]) -> (Connections, Name, Instant) {
        let (name, config) = (Name::default(), Agent::config_builder().http_status_as_error(false).proxy(None).build());
        name.point(addresses);
        let connections = Connections::new(config, true, name.clone());
        let made = lock(&connections.pool).1;
        (connections, name, made)
    }

    fn status(connections: &Connections, now: Instant) -> u16 {
        let mut reply = connections.agent(now).get("http://bank.test").call().unwrap();
        reply.body_mut().read_to_vec().unwrap();
        reply.status().as_u16()
    }

    #[test]
    fn a_names_addresses_are_taken_in_turn_and_one_that_works_is_kept() {
        let (connections, _, made) = connections(&[502, 503, 200].map(|status| server(status).0));
        for (turn, expected) in [(0, 502), (1, 503), (2, 200)] {
            let now = made + LIFE_MIN * turn;
            connections.leave(now, now);
            assert_eq!(status(&connections, now), expected);
        }
        connections.leave(made, made + LIFE_MIN * 5);
        assert_eq!([5, 100, 200].map(|turn| status(&connections, made + LIFE_MIN * turn)), [200; 3]);
    }

    #[test]
    fn a_name_is_looked_up_once_a_second_at_most() {
        #[derive(Debug)]
        struct Counted(Name, Arc<AtomicUsize>);

        impl Resolver for Counted {
            fn resolve(
                &self,
                uri: &Uri,
                config: &Config,
                timeout: NextTimeout,
            ) -> Result<ResolvedSocketAddrs, ureq::Error> {
                self.1.fetch_add(1, Ordering::Relaxed);
                self.0.resolve(uri, config, timeout)
            }
        }

        let (name, lookups, began) = (Name::default(), Arc::new(AtomicUsize::new(0)), Instant::now());
        name.point(&[server(200).0]);
        let connections =
            Connections::new(Agent::config_builder().proxy(None).build(), true, Counted(name, lookups.clone()));
        assert_eq!([(); 100].map(|()| status(&connections, began)), [200; 100]);
        let count = lookups.load(Ordering::Relaxed);
        assert!(count as u128 <= 1 + began.elapsed().as_nanos() / LOOKUP_LASTS.as_nanos(), "{count} look-ups");
        std::thread::sleep(LOOKUP_LASTS);
        status(&connections, began);
        assert_eq!(lookups.load(Ordering::Relaxed), count + 1);
    }

    #[test]
    fn a_run_of_failures_costs_few_handshakes() {
        let (address, handshakes) = server(503);
        let (connections, _, made) = connections(&[address]);
        for now in (0..30).map(|tenth| made + LIFE_MIN * tenth / 10) {
            status(&connections, now);
            connections.leave(now, now);
        }
        assert_eq!(handshakes.load(Ordering::Relaxed), 3);
    }

    #[test]
    fn an_address_that_still_answers_is_left_within_a_minute_of_the_names_move() {
        let (connections, name, made) = connections(&[server(200).0]);
        status(&connections, made);
        name.point(&[server(201).0]);
        assert_eq!([made, made + LIFE_MAX].map(|now| status(&connections, now)), [200, 201]);
    }
}
