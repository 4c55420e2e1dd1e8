//! One gateway thread in front of a signer that answers at once with junk, for measuring the gateway alone.
//!
//! Usage: `alone PORT [CERTIFICATE KEY]`. It listens on loopback.

use std::time::Duration;
use tallow_cashu::{BlindSignature, BlindedMessage, Dleq, Hex, SwapResponse};
use tallow_http::{Config, Tls};
use tallow_protocol::flow::Rooms;
use tallow_protocol::message::operation::{Operation, Outcome, Pong, Replies};
use tallow_protocol::{Context, Event, Machine, Message, Metrics, NoJob, NodeId, Role, fixture};
use tallow_runtime::{Authority, Credentials, Driver, Identity, Settings, block_on, new_context};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Signer;

fn outcome(operation: &Operation) -> Outcome {
    let dleq = Dleq { e: Hex([1; 32]), s: Hex([2; 32]) };
    let sign = |output: &BlindedMessage| BlindSignature { id: output.id, amount: output.amount, c: output.b, dleq };
    match operation {
        Operation::Swap(swap) => Outcome::Swapped(SwapResponse { signatures: swap.outputs.iter().map(sign).collect() }),
        Operation::Status(status) => Outcome::Status(vec![None; status.ys.len()]),
        _ => panic!("only swaps and status are measured"),
    }
}

impl Machine for Signer {
    type Job = NoJob;

    fn handle(&mut self, event: Event<NoJob>, cx: &mut Context<NoJob>) {
        match event {
            Event::Message(peer, Message::Ping(ping)) => {
                let (id, seeds) = (ping.id, Vec::new());
                cx.reply(
                    peer,
                    Pong {
                        id,
                        boot: 0,
                        steady_millis: 0,
                        leader_millis: 0,
                        ready: true,
                        stoppage: None,
                        edition: Default::default(),
                        time: 0,
                        present: None,
                        may_lack_keysets: false,
                        threads: 1,
                        rooms: Rooms { work: [u32::MAX; _], ..Rooms::default() },
                        stall_micros: 0,
                        seeds,
                        catalogue: None,
                    },
                );
            }
            Event::Message(peer, Message::Requests(requests)) => {
                cx.reply(
                    peer,
                    Replies::from_iter(
                        requests.start.iter().filter_map(|(id, _, posted)| Some((*id, outcome(&*posted.decode()?)))),
                    ),
                );
            }
            _ => {}
        }
    }

    fn flush(&mut self, _: &mut Context<NoJob>) -> Duration {
        Duration::MAX
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, _: &mut Metrics) {}
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let tls = match &args[1..] {
        [chain, key] => Some(Tls::new(&std::fs::read_to_string(chain)?, &std::fs::read_to_string(key)?)?),
        _ => None,
    };
    tallow_runtime::process::raise_file_limit();
    let (mut view, authority) = (fixture::view(1), Authority::generate()?);
    let listener = tallow_runtime::listen("127.0.0.1:0".parse()?)?;
    view.members.retain(|member| [4, 7].contains(&member.id.0));
    view.members[0].address = listener.local_addr()?.to_string();
    let settings = |role, id| -> Result<Settings, Box<dyn std::error::Error>> {
        let identity = Identity { bank: view.charter.bank, role, id: NodeId(id) };
        let credentials = Credentials::new(identity, &authority.export()?.certificate, &authority.issue(identity)?)?;
        let members = view.members.clone();
        Ok(Settings { credentials, members, routes: Default::default(), threads: 1, remote: Default::default() })
    };
    let signer = settings(Role::Signer, 4)?;
    std::thread::spawn(move || block_on(Driver::new(Signer, new_context(), signer).listening(listener).run()));
    let config = Config {
        is_demo: false,
        listen: format!("127.0.0.1:{}", args[0]).parse()?,
        tls,
        limits: Default::default(),
        trusted_proxies: Vec::new(),
    };
    tallow_http::serve(config, settings(Role::Gateway, 7)?)?;
    Ok(())
}
