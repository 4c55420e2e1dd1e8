//! Drivers on real loopback sockets.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::{SocketAddr, TcpListener};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;
use tallow_protocol::message::claim::{Claims, ReadIndex, ReadIndexReply, Verdict, VerdictRun, Verdicts};
use tallow_protocol::message::operation::{Ping, Replies, Requests};
use tallow_protocol::message::read::Read;
use tallow_protocol::message::sequencer_admin::{Action, Order};
use tallow_protocol::message::store_admin::StoreQuery;
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{
    Context, Event, Halt, Job, Machine, Mark, Member, Message, Metrics, NodeId, Peer, Pool, Role, fixture,
};
use tallow_runtime::{
    Authority, Credentials, Driver, Handle, Identity, Remote, Settings, block_on, listen, new_context,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_local;

const SEQUENCER: NodeId = NodeId(1);
const SIGNER: NodeId = NodeId(4);
const GATEWAY: NodeId = NodeId(7);
const STORE: NodeId = NodeId(10);

fn read_index(id: u64) -> ReadIndex {
    ReadIndex { id, ..ReadIndex::default() }
}

/// Notes all that happens to it, and answers read indexes.
#[derive(Default)]
struct Recorder {
    messages: Vec<(Peer, Message)>,
    unreachable: usize,
    done: Vec<Pool>,
}

struct Errand(Pool);

impl Job for Errand {
    type Done = Pool;

    fn pool(&self) -> Pool {
        self.0
    }

    fn run(self) -> Pool {
        self.0
    }
}

impl Machine for Recorder {
    type Job = Errand;

    fn handle(&mut self, event: Event<Pool>, cx: &mut Context<Errand>) {
        match event {
            Event::Message(from, message) => {
                if let Message::ReadIndex(ReadIndex { id, .. }) = message {
                    cx.reply(from, ReadIndexReply { id, stamp: Default::default(), time: 0, version: 0 });
                }
                self.messages.push((from, message));
            }
            Event::Unreachable(_) => self.unreachable += 1,
            Event::Done(pool) => self.done.push(pool),
            Event::Stop => cx.halt(Halt::Finished),
        }
    }

    fn flush(&mut self, _: &mut Context<Errand>) -> Duration {
        Duration::MAX
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, _: &mut Metrics) {}
}

struct Bank {
    authority: Authority,
    members: Vec<Member>,
    listeners: BTreeMap<NodeId, TcpListener>,
}

struct Node {
    handle: Handle<Recorder>,
    settings: Settings,
}

#[expect(clippy::unwrap_used, reason = "a test's helper")]
impl Bank {
    fn new() -> Self {
        let (mut members, mut listeners) = (fixture::view(1).members, BTreeMap::new());
        for member in &mut members {
            let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
            member.address = listener.local_addr().unwrap().to_string();
            listeners.insert(member.id, listener);
        }
        Self { authority: Authority::generate().unwrap(), members, listeners }
    }

    fn member(&self, id: NodeId) -> &Member {
        &self.members[id.0 as usize - 1]
    }

    fn identity(&self, id: NodeId) -> Identity {
        Identity { bank: fixture::view(1).charter.bank, role: self.member(id).role, id }
    }

    fn settings(&self, identity: Identity) -> Settings {
        let credentials = credentials(identity, &self.authority, &[&self.authority]);
        let members = self.members.clone();
        Settings { credentials, members, routes: BTreeMap::new(), threads: 2, remote: Remote::default() }
    }

    fn start(&mut self, id: NodeId) -> Node {
        self.start_with(self.settings(self.identity(id)))
    }

    fn start_with(&mut self, settings: Settings) -> Node {
        let mut driver = Driver::new(Recorder::default(), new_context(), settings.clone());
        if let Some(listener) = self.listeners.remove(&settings.credentials.identity().id) {
            driver = driver.listening(listener);
        }
        let handle = driver.handle();
        spawn_local(driver.run());
        Node { handle, settings }
    }
}

fn credentials(identity: Identity, issuer: &Authority, trusted: &[&Authority]) -> Credentials {
    credentials_at(3, identity, issuer, trusted)
}

#[expect(clippy::unwrap_used, reason = "a test's helper")]
fn credentials_at(version: u64, identity: Identity, issuer: &Authority, trusted: &[&Authority]) -> Credentials {
    let trusted: String = trusted.iter().map(|authority| authority.export().unwrap().certificate).collect();
    Credentials::new(identity, &format!("Version: {version}\n{trusted}"), &issuer.issue(identity).unwrap()).unwrap()
}

impl Node {
    fn send(&self, to: NodeId, message: impl Into<Message>) {
        self.handle.with(|_, cx| cx.send(to, message));
    }

    fn messages(&self) -> Vec<Message> {
        self.handle.peek(|recorder| recorder.messages.iter().map(|(_, message)| message.clone()).collect())
    }

    async fn until(&self, holds: impl Fn(&Recorder) -> bool) {
        while !self.handle.peek(&holds) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Keeps asking until the sequencer answers this very read index.
    async fn reach_sequencer(&self, id: u64) {
        let is_answer = |message: &Message| matches!(message, Message::ReadIndexReply(reply) if reply.id == id);
        while !self.messages().iter().any(is_answer) {
            self.send(SEQUENCER, read_index(id));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn is_turned_away_by(&self, sequencer: &Node) {
        let (heard, failures) = (sequencer.messages().len(), self.handle.peek(|recorder| recorder.unreachable));
        self.send(SEQUENCER, ViewQuery::default());
        self.until(|recorder| recorder.unreachable > failures).await;
        assert_eq!(sequencer.messages().len(), heard);
    }

    async fn metric(&self, name: &str) -> f64 {
        let reports = self.settings.remote.reports().await.expect("it runs");
        reports[0].metrics.samples.iter().find(|sample| sample.name == name).expect("a known name").value
    }
}

fn run(test: impl AsyncFnOnce(Bank) + 'static) {
    let outcome = block_on(async { tokio::time::timeout(Duration::from_secs(120), test(Bank::new())).await });
    outcome.expect("a runtime").expect("the test does not hang");
}

#[test]
fn messages_arrive_in_order_and_replies_take_the_same_link() {
    run(async |mut bank| {
        let sequencer = bank.start(SEQUENCER);
        let signers = [bank.start(SIGNER), bank.start(SIGNER)];
        let ids = [0..5000, 5000..10_000];
        for (signer, ids) in signers.iter().zip(ids.clone()) {
            ids.for_each(|id| signer.send(SEQUENCER, read_index(id)));
        }
        for (signer, ids) in signers.iter().zip(ids) {
            signer.until(|recorder| recorder.messages.len() == 5000).await;
            let expected =
                ids.map(|id| Message::from(ReadIndexReply { id, stamp: Default::default(), time: 0, version: 0 }));
            assert!(signer.messages().into_iter().eq(expected));
        }
        assert!(sequencer.handle.peek(|recorder| recorder.messages.iter().all(|(from, _)| from.node == SIGNER)));
    });
}

#[test]
fn a_paused_peer_is_offered_one_handshake_at_a_time() {
    run(async |mut bank| {
        // Nothing accepts from the sequencer's socket, as if its process were paused.
        let signer = bank.start(SIGNER);
        for failures in 1..=2 {
            signer.send(SEQUENCER, read_index(0));
            signer.until(|recorder| recorder.unreachable == failures).await;
        }
        let waiting = std::iter::from_fn(|| bank.listeners[&SEQUENCER].accept().ok()).count();
        assert!((1..=2).contains(&waiting), "{waiting} connections are waiting");
        let _sequencer = bank.start(SEQUENCER);
        signer.reach_sequencer(1).await;
    });
}

#[test]
fn an_attempt_that_was_given_up_before_the_node_woke_is_not_answered() {
    run(async |mut bank| {
        let mut stale = tokio::net::TcpStream::connect(&bank.member(SEQUENCER).address).await.unwrap();
        // TLS would answer these bytes with an alert.
        stale.write_all(b"no handshake").await.unwrap();
        stale.shutdown().await.unwrap();
        let sequencer = bank.start(SEQUENCER);
        bank.start(SIGNER).reach_sequencer(1).await;
        assert_eq!(stale.read(&mut [0]).await.unwrap_or(0), 0);
        assert_eq!(sequencer.metric("peer_refused_connections").await, 0.0);
    });
}

#[test]
fn the_largest_message_gets_through() {
    run(async |mut bank| {
        let (signer, gateway) = (bank.start(SIGNER), bank.start(GATEWAY));
        let cancel = (0..tallow_protocol::message::BYTES_MAX as u64 / 8 - 5).collect();
        let large = Message::from(Requests { cancel, ..Requests::default() });
        gateway.send(SIGNER, large.clone());
        signer.until(|recorder| !recorder.messages.is_empty()).await;
        assert!(signer.messages() == [large]);
    });
}

/// store-3, treasury-5: whatever held the bank's keysets or its ledger was dropped once it passed 16 MiB.
#[test]
fn a_message_of_any_size_gets_through_between_the_inner_nodes_and_so_does_the_next() {
    run(async |mut bank| {
        let (sequencer, signer) = (bank.start(SEQUENCER), bank.start(SIGNER));
        let marks = vec![Default::default(); (40 << 20) / borsh::object_length(&Mark::default()).unwrap()];
        let sent = [ReadIndex { id: 1, marks, shown: Vec::new() }, read_index(2)].map(Message::from);
        sent.iter().for_each(|message| signer.send(SEQUENCER, message.clone()));
        while sequencer.handle.peek(|recorder| recorder.messages.len() < sent.len()) {
            assert_eq!(signer.metric("peer_dropped_messages").await, 0.0);
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        assert!(sequencer.messages() == sent);
    });
}

#[test]
fn no_role_can_make_a_call_that_is_meant_for_another() {
    run(async |mut bank| {
        let id = fixture::view(1).charter.bank;
        let calls: [(NodeId, Message, &[Role]); 6] = [
            (
                SEQUENCER,
                Claims {
                    bank: id,
                    marks: Vec::new(),
                    first_tag: 0,
                    claims: Default::default(),
                    local_follower: None,
                    patience: Default::default(),
                }
                .into(),
                &[Role::Signer],
            ),
            (SEQUENCER, Order { id: 0, action: Action::HandOver }.into(), &[Role::Admin]),
            (STORE, Read::new(0, id, 0, Vec::new()).into(), &[Role::Signer]),
            (SIGNER, Requests::default().into(), &[Role::Gateway]),
            (SIGNER, Ping::default().into(), &[Role::Gateway, Role::Admin]),
            (SIGNER, Replies::default().into(), &[]),
        ];
        let servers: BTreeMap<_, _> = [SEQUENCER, STORE, SIGNER].map(|id| (id, bank.start(id))).into();
        let identities = [2, 5, 7, 11].map(|id| bank.identity(NodeId(id))).into_iter().chain([Identity::admin(id)]);
        for identity in identities {
            let caller = bank.start_with(bank.settings(identity));
            for (to, call, allowed) in &calls {
                let server = &servers[to];
                let count = async || (server.messages().len(), server.metric("peer_forbidden_messages").await);
                let before = count().await;
                caller.send(*to, call.clone());
                while count().await == before {
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
                let was_delivered = server.messages().len() > before.0;
                assert_eq!(was_delivered, allowed.contains(&identity.role), "{call:?} from {identity}");
            }
        }
    });
}

#[test]
fn only_this_banks_members_are_let_in() {
    run(async |mut bank| {
        let (sequencer, signer) = (bank.start(SEQUENCER), bank.identity(SIGNER));
        let stranger = Authority::generate().unwrap();
        let other_bank = Identity { bank: fixture::view(1).active_epoch().seed, ..signer };
        for settings in [
            Settings {
                credentials: credentials(signer, &stranger, &[&stranger, &bank.authority]),
                ..bank.settings(signer)
            },
            bank.settings(other_bank),
            bank.settings(Identity { id: NodeId(99), ..signer }),
            bank.settings(Identity { id: GATEWAY, ..signer }),
        ] {
            bank.start_with(settings).is_turned_away_by(&sequencer).await;
        }
    });
}

#[test]
fn a_dialler_checks_whom_it_reached() {
    run(async |mut bank| {
        let wrong = bank.start(NodeId(2));
        let mut settings = bank.settings(bank.identity(SIGNER));
        settings.routes.insert(bank.member(SEQUENCER).name.clone(), bank.member(NodeId(2)).address.clone());
        bank.start_with(settings).is_turned_away_by(&wrong).await;
    });
}

#[test]
fn a_removed_member_is_cut_off() {
    run(async |mut bank| {
        let (sequencer, signer) = (bank.start(SEQUENCER), bank.start(SIGNER));
        signer.reach_sequencer(1).await;
        let failures = signer.handle.peek(|recorder| recorder.unreachable);
        bank.members.retain(|member| member.id != SIGNER);
        sequencer.handle.with(|_, cx| cx.members = Some(bank.members));
        signer.until(|recorder| recorder.unreachable > failures).await;
        signer.is_turned_away_by(&sequencer).await;
    });
}

/// operator-7: it was refused, so a restored sequencer never learnt what it had seen.
#[test]
fn a_node_that_is_newer_than_the_log_is_heard_only_on_what_it_has_seen() {
    run(async |mut bank| {
        let (sequencer, newer) = (bank.start(SEQUENCER), Identity { id: NodeId(14), ..bank.identity(SIGNER) });
        sequencer.handle.with(|_, cx| cx.first_newcomer = Some(newer.id));
        for refused in [Identity { id: NodeId(13), ..newer }, Identity { role: Role::Gateway, ..newer }] {
            bank.start_with(bank.settings(refused)).is_turned_away_by(&sequencer).await;
        }
        let (signer, mut query) = (bank.start_with(bank.settings(newer)), ViewQuery::default());
        query.seen.marks.push(Mark { position: 7, ..Mark::default() });
        while sequencer.messages().is_empty() {
            signer.send(SEQUENCER, read_index(1));
            signer.send(SEQUENCER, query.clone());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert!(sequencer.messages().iter().all(|message| *message == Message::Testimony(query.seen.clone())));
    });
}

#[test]
fn a_revoked_node_is_neither_admitted_nor_sent_to_while_it_is_still_listed() {
    for (judge, revoked) in [(0, SIGNER), (1, SEQUENCER)] {
        run(async move |mut bank| {
            let nodes = [SEQUENCER, SIGNER].map(|id| bank.start(id));
            let [sequencer, signer] = &nodes;
            signer.reach_sequencer(1).await;
            let failures = signer.handle.peek(|recorder| recorder.unreachable);
            let access = tallow_protocol::Access { revoked: [revoked].into(), ..Default::default() };
            nodes[judge].handle.with(|_, cx| cx.access = Some(access));
            signer.until(|recorder| recorder.unreachable > failures).await;
            signer.is_turned_away_by(sequencer).await;
        });
    }
}

#[test]
fn replacing_the_authority_cuts_off_only_those_left_behind() {
    run(async |mut bank| {
        let nodes = [SEQUENCER, SIGNER, NodeId(5)].map(|id| bank.start(id));
        let [sequencer, renewed, left_behind] = &nodes;
        left_behind.reach_sequencer(1).await;
        let failures = left_behind.handle.peek(|recorder| recorder.unreachable);
        let next = Authority::generate().unwrap();
        for own in [sequencer, renewed].map(|node| &node.settings.credentials) {
            own.replace(&credentials_at(6, own.identity(), &next, &[&next])).unwrap();
        }
        renewed.reach_sequencer(2).await;
        left_behind.until(|recorder| recorder.unreachable > failures).await;
        left_behind.is_turned_away_by(sequencer).await;
    });
}

/// Forwards connections. One that was open during a cut stays open and silent for ever, as when a NAT forgets it.
#[expect(clippy::unwrap_used, reason = "a test's helper")]
fn forgetful_proxy(to: String, is_cut: Rc<Cell<bool>>) -> SocketAddr {
    let listener = tokio::net::TcpListener::from_std(listen(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    spawn_local(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, is_cut) = (tokio::net::TcpStream::connect(&to).await.unwrap(), is_cut.clone());
            spawn_local(async move {
                // Polled before each copy, so nothing slips through once the path is cut.
                let cut = poll_fn(|_| if is_cut.get() { Poll::Ready(()) } else { Poll::Pending });
                tokio::select! { biased; () = cut => {}, _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return }
                std::future::pending::<()>().await;
            });
        }
    });
    address
}

#[test]
fn a_silent_path_is_given_up_and_old_messages_with_it() {
    run(async |mut bank| {
        let (sequencer, is_cut) = (bank.start(SEQUENCER), Rc::new(Cell::new(false)));
        let proxy = forgetful_proxy(bank.member(SEQUENCER).address.clone(), is_cut.clone());
        let mut settings = bank.settings(bank.identity(SIGNER));
        settings.routes.insert(bank.member(SEQUENCER).name.clone(), proxy.to_string());
        let signer = bank.start_with(settings);
        signer.reach_sequencer(1).await;

        is_cut.set(true);
        // The first is written to the dead connection, and the second waits for a new one.
        for id in [2, 3] {
            let failures = signer.handle.peek(|recorder| recorder.unreachable);
            // A reply that was already on its way counts as a sign of life, so it can take a second message.
            while signer.handle.peek(|recorder| recorder.unreachable) == failures {
                signer.send(SEQUENCER, read_index(id));
                _ = tokio::time::timeout(Duration::from_secs(5), signer.until(|it| it.unreachable > failures)).await;
            }
        }
        is_cut.set(false);
        signer.reach_sequencer(4).await;
        assert!(
            sequencer
                .messages()
                .iter()
                .all(|message| matches!(message, Message::ReadIndex(ReadIndex { id: 1 | 4, .. })))
        );
    });
}

/// Forwards connections as a distant and lossy path does: each carries 200 KB a second, however many there are.
#[expect(clippy::unwrap_used, reason = "a test's helper")]
fn lossy_proxy(to: String) -> SocketAddr {
    const ONE_WAY: Duration = Duration::from_millis(20);
    let socket = || {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(8 << 10).unwrap();
        socket
    };
    let listener = socket();
    listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, listener) = (listener.local_addr().unwrap(), listener.listen(1024).unwrap());
    spawn_local(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) = (near.into_split(), socket().connect(to.parse().unwrap()).await.unwrap().into_split());
            for (mut from, mut to) in [(near.0, far.1), (far.0, near.1)] {
                spawn_local(async move {
                    let mut bytes = [0; 4096];
                    while let Ok(count @ 1..) = from.read(&mut bytes).await {
                        tokio::time::sleep(ONE_WAY).await;
                        _ = to.write_all(&bytes[..count]).await;
                    }
                });
            }
        }
    });
    address
}

/// loss-1. One connection would need over a minute. The side that was dialled has to ask for more.
#[test]
fn a_distant_link_that_is_behind_takes_more_connections_and_keeps_its_order() {
    for is_from_dialler in [true, false] {
        run(async move |mut bank| {
            let (sequencer, mut settings) = (bank.start(SEQUENCER), bank.settings(bank.identity(SIGNER)));
            let proxy = lossy_proxy(bank.member(SEQUENCER).address.clone());
            settings.routes.insert(bank.member(SEQUENCER).name.clone(), proxy.to_string());
            let signer = bank.start_with(settings);
            signer.reach_sequencer(1).await;
            assert_eq!(signer.metric("peer_connections").await, 1.0);

            let back = sequencer.handle.peek(|recorder| recorder.messages.last().unwrap().0);
            let (from, to, peer) = if is_from_dialler {
                (&signer, &sequencer, Peer::dialled(SEQUENCER))
            } else {
                (&sequencer, &signer, back)
            };
            let message = |id| match is_from_dialler {
                true => Message::from(ReadIndex { marks: vec![Mark::default(); 800], ..read_index(id) }),
                false => Verdicts {
                    stamp: None,
                    runs: vec![VerdictRun::new(id, 1, Verdict::Busy); 2400],
                    floor: Default::default(),
                    has_no_archive: false,
                }
                .into(),
            };
            let sent = Vec::from_iter((2..400).map(message));
            from.handle.with(|_, cx| sent.iter().for_each(|message| cx.reply(peer, message.clone())));
            let arrival = to.until(|recorder| recorder.messages.iter().any(|(_, it)| Some(it) == sent.last()));
            let arrival = tokio::time::timeout(Duration::from_secs(30), arrival).await;
            arrival.expect("the link stayed as slow as one connection");
            assert!(to.messages().into_iter().filter(|message| sent.contains(message)).eq(sent.clone()));
            assert!(signer.metric("peer_connections").await > 1.0);
            assert_eq!(signer.metric("peer_distant_links").await, 1.0);
        });
    }
}

/// The proxy holds the handshake up as a busy peer would, and is quick from then on.
#[test]
fn a_near_link_whose_handshake_was_slow_is_found_to_be_near() {
    run(async |mut bank| {
        let (sequencer, mut settings) = (bank.start(SEQUENCER), bank.settings(bank.identity(SIGNER)));
        let (listener, to) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), bank.member(SEQUENCER).address.clone());
        settings.routes.insert(bank.member(SEQUENCER).name.clone(), listener.local_addr().unwrap().to_string());
        spawn_local(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let mut far = tokio::net::TcpStream::connect(&to).await.unwrap();
                [&near, &far].into_iter().for_each(|socket| socket.set_nodelay(true).unwrap());
                spawn_local(async move {
                    tokio::time::sleep(Duration::from_millis(30)).await;
                    tokio::io::copy_bidirectional(&mut near, &mut far).await
                });
            }
        });
        let signer = bank.start_with(settings);
        signer.reach_sequencer(1).await;
        let distant = async || signer.metric("peer_distant_links").await + sequencer.metric("peer_distant_links").await;
        let near = tokio::time::timeout(Duration::from_secs(10), async {
            while distant().await > 0.0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
        near.await.expect("the link still counts as distant");
        assert_eq!(signer.metric("peer_connections").await, 1.0);
    });
}

#[test]
fn a_full_queue_drops_messages_instead_of_growing() {
    run(async |mut bank| {
        let gateway = bank.start(GATEWAY);
        (0..100).for_each(|_| gateway.send(SIGNER, Requests { cancel: vec![0; 1 << 17], ..Requests::default() }));
        while gateway.metric("peer_dropped_messages").await == 0.0 {
            tokio::task::yield_now().await;
        }
        assert_eq!(gateway.metric("peer_dropped_messages").await, 68.0);
    });
}

#[test]
fn jobs_of_every_pool_come_back_and_a_halting_machine_has_its_last_word() {
    run(async |mut bank| {
        let (sequencer, signer) = (bank.start(SEQUENCER), bank.start(SIGNER));
        let pools = [Pool::Compute, Pool::Disk, Pool::Background].repeat(1000);
        signer.handle.with(|_, cx| pools.iter().for_each(|pool| cx.spawn(Errand(*pool))));
        signer.until(|recorder| recorder.done.len() == pools.len()).await;

        signer.reach_sequencer(1).await;
        signer.handle.with(|_, cx| {
            cx.send(SEQUENCER, read_index(2));
            cx.halt(Halt::Finished);
        });
        sequencer.until(|recorder| recorder.messages.iter().any(|(_, it)| *it == read_index(2).into())).await;
        sequencer.settings.remote.stop().await;
        assert!(sequencer.settings.remote.reports().await.is_none());
    });
}

/// Forwards each connection after the delay that is set when it comes, as if its other end were short of CPU.
#[expect(clippy::unwrap_used, reason = "a test's helper")]
fn slow_proxy(to: String, delay: Rc<Cell<Duration>>, accepted: Rc<Cell<u32>>) -> SocketAddr {
    let listener = tokio::net::TcpListener::from_std(listen(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    spawn_local(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            accepted.update(|count| count + 1);
            let (to, delay) = (to.clone(), delay.get());
            spawn_local(async move {
                tokio::time::sleep(delay).await;
                let mut far = tokio::net::TcpStream::connect(&to).await.unwrap();
                _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
            });
        }
    });
    address
}

/// A signer that reaches these nodes through slow proxies, and how many connections it has made.
fn slow_signer(bank: &mut Bank, peers: &[NodeId], delay: &Rc<Cell<Duration>>) -> (Node, Rc<Cell<u32>>) {
    let (mut settings, accepted) = (bank.settings(bank.identity(SIGNER)), Rc::new(Cell::new(0)));
    for member in peers.iter().map(|id| bank.member(*id)) {
        let proxy = slow_proxy(member.address.clone(), delay.clone(), accepted.clone());
        settings.routes.insert(member.name.clone(), proxy.to_string());
    }
    (bank.start_with(settings), accepted)
}

/// dial-1
#[test]
fn a_handshake_is_given_longer_while_others_are_slow_too() {
    run(async |mut bank| {
        let peers = [1, 2, 3, 10, 11, 12].map(NodeId);
        let (_nodes, delay) = (peers.map(|id| bank.start(id)), Rc::new(Cell::new(Duration::from_millis(2000))));
        let (signer, _) = slow_signer(&mut bank, &peers, &delay);
        while signer.metric("peer_connections").await < 5.0 {
            peers[1..].iter().for_each(|peer| signer.send(*peer, StoreQuery { id: 0 }));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        delay.set(Duration::from_millis(3500));
        let reached = tokio::time::timeout(Duration::from_secs(30), signer.reach_sequencer(1)).await;
        assert!(reached.is_ok(), "every handshake was given up");
    });
}

/// dial-1
#[test]
fn a_handshake_that_ends_while_nothing_is_waiting_to_be_sent_is_not_repeated() {
    run(async |mut bank| {
        let (_sequencer, delay) = (bank.start(SEQUENCER), Rc::new(Cell::new(Duration::from_millis(1300))));
        let (signer, accepted) = slow_signer(&mut bank, &[SEQUENCER], &delay);
        signer.send(SEQUENCER, read_index(1));
        tokio::time::sleep(Duration::from_millis(3500)).await;
        signer.reach_sequencer(2).await;
        assert_eq!(accepted.get(), 1);
    });
}
