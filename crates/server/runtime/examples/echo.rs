//! Measures what the runtime costs: a round trip between two drivers over TLS on loopback, and one to a job thread.
//!
//! `cargo run --release -p tallow-runtime --example echo`

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};
use tallow_protocol::message::operation::{Replies, Requests};
use tallow_protocol::{Context, Event, Halt, Job, Machine, Message, Metrics, NodeId, Pool, Role, fixture};
use tallow_runtime::{Authority, Credentials, Driver, Identity, Remote, Settings, block_on, listen, new_context};

const SIGNER: NodeId = NodeId(4);
const GATEWAY: NodeId = NodeId(7);

struct Nothing;

impl Job for Nothing {
    type Done = ();

    fn pool(&self) -> Pool {
        Pool::Compute
    }

    fn run(self) {}
}

/// Answers each request, and keeps `window` of its own under way until it has had `left` answers.
#[derive(Clone, Copy, Default)]
struct Echo {
    /// The size of a request, or `None` to start jobs instead.
    bytes: Option<usize>,
    window: usize,
    left: usize,
}

impl Machine for Echo {
    type Job = Nothing;

    fn handle(&mut self, event: Event<()>, cx: &mut Context<Nothing>) {
        match event {
            Event::Message(from, Message::Requests(_)) => cx.reply(from, Replies::default()),
            Event::Message(..) | Event::Done(()) if self.left == 1 => cx.halt(Halt::Finished),
            Event::Message(..) | Event::Done(()) => (self.window, self.left) = (self.window + 1, self.left - 1),
            Event::Unreachable(peer) if peer.node == SIGNER => cx.halt(Halt::Failed("the link broke".into())),
            Event::Unreachable(_) | Event::Stop => {}
        }
    }

    fn flush(&mut self, cx: &mut Context<Nothing>) -> Duration {
        for _ in 0..std::mem::take(&mut self.window) {
            match self.bytes {
                Some(bytes) => cx.send(SIGNER, Requests { cancel: vec![0; bytes / 8], ..Requests::default() }),
                None => cx.spawn(Nothing),
            }
        }
        Duration::MAX
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, _: &mut Metrics) {}
}

fn main() -> Result<(), Box<dyn Error>> {
    let (mut view, authority, listener) =
        (fixture::view(1), Authority::generate()?, listen(([127, 0, 0, 1], 0).into())?);
    let address = listener.local_addr()?.to_string();
    view.members.iter_mut().for_each(|member| member.address.clone_from(&address));
    let settings = |role, id| -> Result<_, Box<dyn Error>> {
        let identity = Identity { bank: view.charter.bank, role, id };
        let credentials = Credentials::new(identity, &authority.export()?.certificate, &authority.issue(identity)?)?;
        let members = view.members.clone();
        Ok(Settings { credentials, members, routes: BTreeMap::new(), threads: 1, remote: Remote::default() })
    };
    let server = settings(Role::Signer, SIGNER)?;
    std::thread::spawn(|| block_on(Driver::new(Echo::default(), new_context(), server).listening(listener).run()));

    for (what, echo) in [
        ("one message of 200 B at a time", Echo { bytes: Some(200), window: 1, left: 50_000 }),
        ("256 messages of 200 B under way", Echo { bytes: Some(200), window: 256, left: 3_000_000 }),
        ("16 messages of 64 KiB under way", Echo { bytes: Some(64 << 10), window: 16, left: 30_000 }),
        ("one job at a time", Echo { bytes: None, window: 1, left: 50_000 }),
    ] {
        let (client, began) = (settings(Role::Gateway, GATEWAY)?, Instant::now());
        assert_eq!(block_on(Driver::new(echo, new_context(), client).run())?, Halt::Finished);
        println!("{what}: {:.2} µs each", began.elapsed().as_secs_f64() * 1e6 / echo.left as f64);
    }
    Ok(())
}
