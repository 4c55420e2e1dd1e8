//! How other threads reach a node's drivers.

use std::sync::{Arc, Mutex, MutexGuard};
use tallow_protocol::{Metrics, Stoppage};
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::sync::oneshot;

const REQUESTS_MAX: usize = 128;

pub(crate) enum Request {
    Stop,
    Report(oneshot::Sender<Report>),
}

/// How a machine is.
#[derive(Debug)]
pub struct Report {
    /// Whether it can do its job.
    pub ready: bool,
    /// What stops payments through it even so.
    pub stoppage: Option<Stoppage>,
    /// Its numbers and its driver's.
    pub metrics: Metrics,
}

/// Reaches all of one node's drivers, from any thread.
#[derive(Clone, Debug, Default)]
pub struct Remote {
    drivers: Arc<Mutex<Drivers>>,
    /// Their part in an upgrade.
    pub switching: Arc<crate::Switching>,
}

#[derive(Debug, Default)]
struct Drivers {
    attached: Vec<Sender<Request>>,
    stopping: bool,
}

impl Remote {
    /// Hands [`Event::Stop`](tallow_protocol::Event::Stop) to each machine, and to any that starts later.
    pub async fn stop(&self) {
        let attached = {
            let mut drivers = self.lock();
            drivers.stopping = true;
            drivers.attached.clone()
        };
        for driver in attached {
            // It may have halted already.
            _ = driver.send(Request::Stop).await;
        }
    }

    /// Asks each machine, between two of its turns. `None` if none has started, or one has halted.
    pub async fn reports(&self) -> Option<Vec<Report>> {
        let attached = self.lock().attached.clone();
        let mut reports = Vec::new();
        for driver in attached {
            let (reply, report) = oneshot::channel();
            driver.send(Request::Report(reply)).await.ok()?;
            reports.push(report.await.ok()?);
        }
        Some(reports).filter(|reports| !reports.is_empty())
    }

    pub(crate) fn attach(&self) -> Receiver<Request> {
        let (driver, requests) = mpsc::channel(REQUESTS_MAX);
        let mut drivers = self.lock();
        if drivers.stopping {
            driver.try_send(Request::Stop).expect("a new channel has room");
        }
        drivers.attached.push(driver);
        requests
    }

    fn lock(&self) -> MutexGuard<'_, Drivers> {
        self.drivers.lock().expect("no holder of the lock panics")
    }
}
