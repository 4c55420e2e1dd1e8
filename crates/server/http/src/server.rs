//! Starts the threads, and waits for them to end.

use crate::{Handover, Limits, Tls, accept, worker};
use ipnet::IpNet;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread;
use tallow_protocol::Halt;
use tallow_runtime::{Settings, listen};

/// Where and how clients are served.
#[derive(Clone, Debug)]
pub struct Config {
    /// The public address.
    pub listen: SocketAddr,
    /// Without it the port speaks plain HTTP.
    pub tls: Option<Tls>,
    /// What clients may hold.
    pub limits: Limits,
    /// Peers whose `X-Forwarded-For` header is believed.
    pub trusted_proxies: Vec<IpNet>,
    /// Whether the bank says that its money is only for trying things out.
    pub is_demo: bool,
}

/// Serves on `settings.threads` workers. It returns once `settings.remote` has stopped them all and they have
/// finished what they held, or as soon as one has failed.
pub fn serve(config: Config, settings: Settings) -> io::Result<Halt> {
    serve_with(config, settings, Arc::default())
}

/// Like [`serve`], for a process that may inherit its port, or pass it on.
pub fn serve_with(config: Config, settings: Settings, handover: Arc<Handover>) -> io::Result<Halt> {
    let listener = handover.take_listener().map_or_else(|| listen(config.listen), Ok)?;
    let (ended, ends) = mpsc::channel();
    let mut doors = Vec::new();
    let workers = settings.threads.max(1);
    let limits =
        Limits { connections: config.limits.connections.min(accept::descriptors_each(workers)), ..config.limits };
    tracing::info!(connections_max = limits.connections * workers, "serving the public API");
    for index in 0..workers {
        let (door, intake) = accept::door(handover.clone());
        let (config, settings, ended) = (Config { limits, ..config.clone() }, settings.clone(), ended.clone());
        let run = move || _ = ended.send(worker::run(intake, config, settings));
        thread::Builder::new().name(format!("http-{index}")).spawn(run)?;
        doors.push(door);
    }
    let run = move || _ = ended.send(accept::run(listener, doors, &handover).map(|()| Halt::Finished));
    thread::Builder::new().name("accept".into()).spawn(run)?;
    ends.iter().find(|end| !matches!(end, Ok(Halt::Finished))).unwrap_or(Ok(Halt::Finished))
}
