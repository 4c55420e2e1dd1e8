//! Threads for a blocking client's requests.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};

type Errand = Box<dyn FnOnce() + Send>;

/// Threads that carry requests, so that the caller can stop waiting for one. They are kept for as long as this is, since
/// starting one costs more than a request does.
#[derive(Debug, Default)]
pub struct Carriers {
    idle: Arc<Mutex<Vec<Sender<Errand>>>>,
}

impl Carriers {
    pub fn run(&self, errand: impl FnOnce() + Send + 'static) {
        let carrier = self.idle.lock().expect("no holder of the lock panics").pop();
        if let Some(carrier) = carrier {
            return carrier.send(Box::new(errand)).expect("an idle thread waits for its errand");
        }
        let idle = Arc::downgrade(&self.idle);
        let await_errand = move || {
            let (carrier, next) = channel::<Errand>();
            idle.upgrade()?.lock().ok()?.push(carrier);
            next.recv().ok()
        };
        std::thread::spawn(|| {
            errand();
            std::iter::from_fn(await_errand).for_each(|errand| errand());
        });
    }
}
