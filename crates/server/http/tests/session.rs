//! The HTTP/2 session, against raw frames and against the `h2` library's client. No socket is used.
#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic too")]

use bytes::Bytes;
use fastrand::Rng;
use futures_util::future::join_all;
use tallow_http::{BodyError, Event, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const WHOLE: u8 = END_STREAM | END_HEADERS;
const PADDED: u8 = 0x8;
const HAS_PRIORITY: u8 = 0x20;
const PROTOCOL: u8 = 1;
const FLOW_CONTROL: u8 = 3;
const STREAM_CLOSED: u8 = 5;
const FRAME_SIZE: u8 = 6;
const REFUSED: u8 = 7;
const COMPRESSION: u8 = 9;
const CALM: u8 = 11;
/// `POST /` over `http`, from HPACK's static table.
const POST: &[u8] = b"\x83\x86\x84";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A header that does not enter the table.
fn header(name: &str, value: &str) -> Vec<u8> {
    [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
}

fn post(flags: u8, stream: u32, more: &[u8]) -> Vec<u8> {
    frame(HEADERS, flags, stream, &[POST, more].concat())
}

fn setting(name: u8, value: u32) -> Vec<u8> {
    frame(SETTINGS, 0, 0, &[&[0, name][..], &value.to_be_bytes()].concat())
}

fn update(stream: u32, increment: u32) -> Vec<u8> {
    frame(WINDOW_UPDATE, 0, stream, &increment.to_be_bytes())
}

/// A session whose streams are owned by their ids.
#[derive(Default)]
struct Server {
    session: Session<u32>,
    /// Each request that has come whole: its stream, what its head said, and its body.
    requests: Vec<(u32, String, Result<Vec<u8>, BodyError>)>,
    heads: std::collections::BTreeMap<u32, String>,
    closed: Vec<u32>,
}

#[derive(Debug, PartialEq)]
struct Frame {
    kind: u8,
    flags: u8,
    stream: u32,
    payload: Vec<u8>,
}

impl Server {
    fn greeted() -> Self {
        let mut server = Self::default();
        server.exchange(&[PREFACE.to_vec(), frame(SETTINGS, 0, 0, b"")]);
        server
    }

    /// Has the session take one step on these bytes, and returns what it then writes.
    fn step(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.session.receive(bytes);
        let mut written = Vec::new();
        while let output @ [_, ..] = self.session.output() {
            let count = output.len();
            written.extend_from_slice(output);
            self.session.note_written(count);
        }
        while let Some(event) = self.session.poll_event() {
            let mut whole = None;
            match event {
                Event::Opened(id, it) => self.session.adopt(id, |upload| {
                    let (head, forwarded_for) = (it.head, it.forwarded_for.escape_ascii());
                    let flags = (head.asks_for_bank, head.has_client_version);
                    self.heads.insert(id, format!("{} {} {flags:?} {forwarded_for}", head.method, head.path));
                    whole = upload.is_over.then_some(id);
                    id
                }),
                Event::Grew(id, upload) => whole = upload.is_over.then_some(id),
                Event::Closed(id) => self.closed.push(id),
            }
            if let Some((id, head)) = whole.and_then(|id| self.heads.remove_entry(&id)) {
                self.requests.push((id, head, self.session.take_body(id).unwrap()));
            }
        }
        self.session.end_step();
        written
    }

    fn exchange(&mut self, frames: &[Vec<u8>]) -> Vec<Frame> {
        let written = self.step(&frames.concat());
        let mut rest = &written[..];
        let next = || {
            let head = rest.split_off(..9)?;
            let payload = rest.split_off(..usize::from(u16::from_be_bytes([head[1], head[2]]))).unwrap().to_vec();
            let stream = u32::from_be_bytes(head[5..].try_into().unwrap());
            Some(Frame { kind: head[3], flags: head[4], stream, payload })
        };
        std::iter::from_fn(next).collect()
    }

    /// The kind and the code of each GOAWAY and reset that these frames draw.
    fn errors(&mut self, frames: &[Vec<u8>]) -> Vec<(u8, u8)> {
        let errors = self.exchange(frames).into_iter().filter(|it| matches!(it.kind, GOAWAY | RST_STREAM));
        errors.map(|it| (it.kind, *it.payload.last().unwrap())).collect()
    }

    /// How many bytes of DATA these frames draw.
    fn data(&mut self, frames: &[Vec<u8>]) -> usize {
        self.exchange(frames).iter().filter(|it| it.kind == DATA).map(|it| it.payload.len()).sum()
    }

    fn respond(&mut self, stream: u32, bytes: usize) -> bool {
        self.session.respond(stream, 200, |_| {}, vec![7; bytes].into())
    }
}

#[test]
fn a_fault_of_the_connection_ends_it_with_the_right_code() {
    let (open, unended) = (post(END_HEADERS, 1, b""), post(0, 1, b""));
    let endless = frame(CONTINUATION, 0, 1, &[0x8f; 16_000]).repeat(5);
    let cases = [
        ("a frame past the size", vec![open.clone(), frame(DATA, 0, 1, &[0; 16_385])], FRAME_SIZE),
        ("DATA on stream 0", vec![frame(DATA, 0, 0, b"a")], PROTOCOL),
        ("DATA on an idle stream", vec![frame(DATA, 0, 1, b"a")], PROTOCOL),
        ("DATA with too much padding", vec![open.clone(), frame(DATA, PADDED, 1, b"\x02a")], PROTOCOL),
        ("HEADERS on stream 0", vec![post(WHOLE, 0, b"")], PROTOCOL),
        ("an even stream", vec![post(WHOLE, 2, b"")], PROTOCOL),
        ("a lower stream", vec![post(WHOLE, 5, b""), post(WHOLE, 3, b"")], PROTOCOL),
        ("HEADERS with too much padding", vec![frame(HEADERS, WHOLE | PADDED, 1, b"\x04\x83\x86\x84")], PROTOCOL),
        ("a priority that does not fit", vec![post(WHOLE | HAS_PRIORITY, 1, b"")], FRAME_SIZE),
        ("a block that cannot be read", vec![post(WHOLE, 1, b"\xbe")], COMPRESSION),
        ("a frame inside a block", vec![unended.clone(), frame(PING, 0, 0, &[0; 8])], PROTOCOL),
        ("an unknown frame inside a block", vec![unended.clone(), frame(0xff, 0, 1, b"")], PROTOCOL),
        ("another stream's block", vec![unended.clone(), frame(CONTINUATION, END_HEADERS, 3, b"")], PROTOCOL),
        ("CONTINUATION of nothing", vec![open.clone(), frame(CONTINUATION, END_HEADERS, 1, b"")], PROTOCOL),
        ("an endless block", vec![unended, endless], CALM),
        ("PRIORITY on stream 0", vec![frame(PRIORITY, 0, 0, &[0; 5])], PROTOCOL),
        ("a short PRIORITY", vec![frame(PRIORITY, 0, 1, &[0; 4])], FRAME_SIZE),
        ("a reset of an idle stream", vec![frame(RST_STREAM, 0, 1, &[0; 4])], PROTOCOL),
        ("a short reset", vec![open.clone(), frame(RST_STREAM, 0, 1, &[0; 3])], FRAME_SIZE),
        ("SETTINGS on a stream", vec![frame(SETTINGS, 0, 1, b"")], PROTOCOL),
        ("half a setting", vec![frame(SETTINGS, 0, 0, &[0; 3])], FRAME_SIZE),
        ("an acknowledgement with a setting", vec![frame(SETTINGS, 1, 0, &[0; 6])], FRAME_SIZE),
        ("push that is neither on nor off", vec![setting(2, 2)], PROTOCOL),
        ("too large a first window", vec![setting(4, 1 << 31)], FLOW_CONTROL),
        ("too small a frame size", vec![setting(5, 16_383)], PROTOCOL),
        ("too large a frame size", vec![setting(5, 1 << 24)], PROTOCOL),
        ("a burst of SETTINGS", vec![setting(4, 1); 9], CALM),
        ("a push", vec![open, frame(PUSH_PROMISE, END_HEADERS, 1, &[0, 0, 0, 2])], PROTOCOL),
        ("PING on a stream", vec![frame(PING, 0, 1, &[0; 8])], PROTOCOL),
        ("a short PING", vec![frame(PING, 0, 0, &[0; 6])], FRAME_SIZE),
        ("GOAWAY on a stream", vec![frame(GOAWAY, 0, 1, &[0; 8])], PROTOCOL),
        ("an update of nothing", vec![update(0, 0)], PROTOCOL),
        ("an update of an idle stream", vec![update(1, 1)], PROTOCOL),
        ("a short update", vec![frame(WINDOW_UPDATE, 0, 0, &[1; 3])], FRAME_SIZE),
        ("a window past the limit", vec![update(0, (1 << 31) - 1)], FLOW_CONTROL),
    ];
    for (fault, frames, code) in cases {
        let mut server = Server::greeted();
        assert_eq!(server.errors(&frames), [(GOAWAY, code)], "{fault}");
        assert!(server.session.is_over() && server.requests.is_empty(), "{fault}");
    }
    for start in [b"PRI * HTTP/1.1\r\n".to_vec(), [PREFACE, &post(WHOLE, 1, b"")].concat()] {
        assert_eq!(Server::default().errors(&[start]), [(GOAWAY, PROTOCOL)]);
    }
}

#[test]
fn a_fault_of_one_stream_resets_it_and_the_next_is_served() {
    let (open, whole) = (post(END_HEADERS, 1, b""), post(WHOLE, 1, b""));
    let with = |name, value| vec![post(WHOLE, 1, &header(name, value))];
    let of_length = |length| post(END_HEADERS, 1, &header("content-length", length));
    let cases = [
        ("a name in upper case", with("A", "b"), PROTOCOL),
        ("an empty name", with("", "b"), PROTOCOL),
        ("a line break in a value", with("a", "b\r\nc: d"), PROTOCOL),
        ("an unknown pseudo-header", with(":a", "b"), PROTOCOL),
        ("a response's pseudo-header", vec![post(WHOLE, 1, b"\x88")], PROTOCOL),
        ("two paths", with(":path", "/"), PROTOCOL),
        ("a late pseudo-header", vec![post(WHOLE, 1, b"\x8f\x81")], PROTOCOL),
        ("no method", vec![frame(HEADERS, WHOLE, 1, b"\x86\x84")], PROTOCOL),
        ("no scheme", vec![frame(HEADERS, WHOLE, 1, b"\x83\x84")], PROTOCOL),
        ("no path", vec![frame(HEADERS, WHOLE, 1, b"\x83\x86")], PROTOCOL),
        ("an empty path", vec![frame(HEADERS, WHOLE, 1, b"\x83\x86\x04\x00")], PROTOCOL),
        ("a header of HTTP/1.1", with("transfer-encoding", "chunked"), PROTOCOL),
        ("a coding in te", with("te", "gzip"), PROTOCOL),
        ("a length that is no number", with("content-length", "+0"), PROTOCOL),
        ("two lengths", vec![post(END_HEADERS, 1, b"\x0f\x0d\x011\x0f\x0d\x012")], PROTOCOL),
        ("a length and no body", with("content-length", "1"), PROTOCOL),
        ("a body that is too short", vec![of_length("2"), frame(DATA, END_STREAM, 1, b"a")], PROTOCOL),
        ("a body that is too long", vec![of_length("1"), frame(DATA, 0, 1, b"ab")], PROTOCOL),
        ("trailers that do not end", vec![open.clone(), frame(HEADERS, END_HEADERS, 1, b"\x8f")], PROTOCOL),
        ("a pseudo-header in trailers", vec![open.clone(), whole.clone()], PROTOCOL),
        ("DATA after the end", vec![whole.clone(), frame(DATA, 0, 1, b"a")], STREAM_CLOSED),
        ("HEADERS after the end", vec![whole.clone(), whole], STREAM_CLOSED),
        ("an update of nothing", vec![open.clone(), update(1, 0)], PROTOCOL),
        ("a window past the limit", vec![open, update(1, (1 << 31) - 1)], FLOW_CONTROL),
    ];
    for (fault, frames, code) in cases {
        let mut server = Server::greeted();
        assert_eq!(server.errors(&frames), [(RST_STREAM, code)], "{fault}");
        // These were on their way.
        let late = [frame(DATA, 0, 1, b"a"), update(1, 1), frame(HEADERS, WHOLE, 1, b"\x40\x01a\x01b")];
        assert_eq!(server.errors(&[late.concat(), post(WHOLE, 3, b"\xbe")]), [], "{fault}");
        assert_eq!(Vec::from_iter(server.requests.iter().map(|it| it.0)), [3], "{fault}");
    }
}

#[test]
fn a_request_is_the_same_however_it_is_framed_and_cut() {
    let block = [&b"\x83\x86"[..], &header(":path", "/a?bank"), &header("x-forwarded-for", "b")].concat();
    let block =
        [block, header("client-version", ""), header("x-forwarded-for", "c"), header("te", "trailers")].concat();
    let bytes = [
        PREFACE.to_vec(),
        setting(0xff, 1),
        frame(PRIORITY, 0, 7, &[0; 5]),
        frame(HEADERS, PADDED | HAS_PRIORITY, 1 << 31 | 1, &[&[2, 0, 0, 0, 0, 9], &block[..5], &[0; 2]].concat()),
        frame(CONTINUATION, 0, 1, b""),
        frame(CONTINUATION, END_HEADERS, 1, &block[5..]),
        frame(DATA, PADDED, 1, b"\x01de\x00"),
        frame(0xff, 0xff, 0, b"unknown"),
        frame(DATA, 0, 1, b"f"),
        frame(HEADERS, WHOLE, 1, &header("g", "h")),
    ]
    .concat();
    for size in 1..=bytes.len() {
        let mut server = Server::default();
        bytes.chunks(size).for_each(|piece| _ = server.step(piece));
        assert_eq!(server.requests, [(1, "POST /a (true, true) ,b,c".into(), Ok(b"def".to_vec()))]);
    }
}

#[test]
fn a_request_past_a_limit_is_refused_and_its_connection_goes_on() {
    let mut server = Server::greeted();
    let [head, reset] = &server.exchange(&[post(END_HEADERS, 1, &[0x8f; 400])])[..] else { panic!() };
    assert_eq!((head.flags, &head.payload[..], &reset.payload[..]), (WHOLE, &b"\x08\x03431"[..], &[0; 4][..]));

    server.exchange(&[post(END_HEADERS, 3, &header("content-length", "4194305")), post(END_HEADERS, 5, b"")]);
    server.exchange(&vec![frame(DATA, 0, 5, &[0; 1 << 14]); 257]);
    assert!(server.requests.iter().map(|it| &it.2).eq([&Err(BodyError::TooLarge); 2]));

    let rest = Vec::from_iter((3..4097).map(|n| post(WHOLE, 2 * n + 1, b"")));
    assert_eq!(server.errors(&rest), []);
    assert_eq!(server.errors(&[post(WHOLE, 9001, b"")]), [(RST_STREAM, REFUSED)]);
    assert_eq!(server.errors(&[frame(RST_STREAM, 0, 7, &[0; 4]), post(WHOLE, 9003, b"")]), []);
    assert_eq!(server.closed, [7]);
}

#[test]
fn a_response_keeps_within_both_windows_and_holds_up_no_other() {
    let mut server = Server::greeted();
    server.exchange(&[setting(4, 10), post(WHOLE, 1, b""), post(WHOLE, 3, b"")]);
    assert!(!server.respond(1, 100_000));
    assert_eq!(server.data(&[]), 10);
    assert!(server.respond(3, 10));
    assert_eq!(server.data(&[]), 10);
    // A lower setting takes the window below zero.
    assert_eq!(server.data(&[setting(4, 5), update(1, 5)]), 0);
    assert_eq!([update(1, 3), setting(4, 9)].map(|frame| server.data(&[frame])), [3, 4]);
    assert_eq!((server.data(&[update(1, 1 << 20)]), &server.closed), (65_535 - 27, &vec![]));
    assert_eq!((server.data(&[update(0, 1 << 20)]), &server.closed), (100_010 - 65_535, &vec![1]));

    server.exchange(&[setting(4, 1 << 20), post(WHOLE, 5, b""), post(WHOLE, 7, b"")]);
    assert!(!server.respond(5, 500_000) && !server.respond(7, 1));
    assert!(server.exchange(&[]).iter().take(5).any(|it| (it.kind, it.stream) == (DATA, 7)));
}

#[test]
fn an_orderly_close_answers_the_requests_that_crossed_it_and_no_later_one() {
    let mut server = Server::greeted();
    server.session.close();
    let [warning, ping] = &server.exchange(&[])[..] else { panic!() };
    assert_eq!((warning.kind, &warning.payload[..]), (GOAWAY, &[0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0][..]));
    let last = server.exchange(&[post(WHOLE, 1, b""), frame(PING, 1, 0, &ping.payload)]);
    assert_eq!(last, [Frame { kind: GOAWAY, flags: 0, stream: 0, payload: vec![0, 0, 0, 1, 0, 0, 0, 0] }]);
    assert_eq!(server.errors(&[post(WHOLE, 3, b"")]), [(RST_STREAM, REFUSED)]);
    assert!(!server.session.is_over() && server.respond(1, 1) && server.session.is_over());
}

/// A client may index every header, so that each request pushes another out of the table (door-1).
#[test]
fn an_ordinary_client_is_not_charged_for_its_age() {
    let mut server = Server::greeted();
    for stream in (1..20_000).step_by(2) {
        let block = [&b"\x83\x87\x44\x02/b\x5c\x03900\x40\x04x-id\x05"[..], format!("{stream:05}").as_bytes()].concat();
        server.exchange(&[frame(HEADERS, END_HEADERS, stream, &block), frame(DATA, END_STREAM, stream, &[0; 900])]);
        assert!(server.requests.pop().is_some() && server.respond(stream, 1));
    }
    assert!(server.session.bytes() < 10 << 10, "{} bytes are held", server.session.bytes());
}

#[test]
fn damaged_frames_cause_no_panic_and_leave_little_held() {
    let mut served = 0;
    for seed in 0..3000 {
        let (mut random, mut server) = (Rng::with_seed(seed), Server::greeted());
        for stream in (1..40).step_by(2) {
            let (earlier, window) = (random.u32(..=stream) | 1, random.u32(1..50_000));
            let mut bytes = match random.u8(..8) {
                0 => [post(WHOLE, stream, b""), frame(RST_STREAM, 0, earlier, &[0; 4])],
                1 => [post(WHOLE, stream, b""), setting(random.choice([1, 4]).unwrap(), window)],
                2 => [post(WHOLE, stream, b""), update(earlier * u32::from(random.bool()), window)],
                3 => [post(END_STREAM, stream, b"\x40\x81\x1f"), frame(CONTINUATION, END_HEADERS, stream, b"\x01b")],
                _ => [post(END_HEADERS, stream, b"\x5c\x011\xbe"), frame(DATA, END_STREAM, stream, b"a")],
            }
            .concat();
            if random.u8(..8) == 0 {
                let index = random.usize(2..bytes.len());
                bytes[index] ^= 1 << random.u8(..8);
            }
            server.step(&bytes);
            for (id, ..) in std::mem::take(&mut server.requests) {
                served += 1;
                server.respond(id, random.usize(..30_000));
            }
            assert!(server.session.bytes() < 32 << 10, "seed {seed}");
        }
    }
    assert!(served > 10_000, "only {served} requests were sound");
}

/// Answers each request with its own body, and with what its head said in a header.
async fn echo(mut socket: DuplexStream, mut random: Rng) {
    let (mut server, mut buffer) = (Server::default(), vec![0; 40_000]);
    while let Ok(count @ 1..) = socket.read(&mut buffer[..random.usize(1..40_000)]).await {
        let mut written = server.step(&buffer[..count]);
        for (id, head, body) in std::mem::take(&mut server.requests) {
            let body = body.unwrap();
            let status = if body.len() % 5 == 0 { 503 } else { 200 };
            server.session.respond(
                id,
                status,
                |it| ["said", "again"].iter().for_each(|name| it.add(name, head.as_bytes())),
                body.into(),
            );
        }
        written.extend(server.step(b""));
        _ = socket.write_all(&written).await;
    }
}

/// The library codes every string in Huffman's code, and fills and empties the table.
#[test]
fn the_h2_librarys_client_is_understood_and_understands() {
    let run = async |seed| {
        let (mut random, (near, far)) = (Rng::with_seed(seed), tokio::io::duplex(1 << 26));
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(random.u32(2000..100_000));
        builder.header_table_size(random.choice([0, 100, 4096, 4096, 65_536]).unwrap());
        let (sender, connection) = builder.handshake::<_, Bytes>(near).await.unwrap();
        tokio::task::spawn_local(echo(far, random.fork()));
        tokio::task::spawn_local(connection);
        let ask = async |mut random: Rng| {
            let text = |random: &mut Rng, bytes: usize| {
                Vec::from_iter((0..bytes).map(|_| random.u8(0x21..)).filter(|byte| *byte != 0x7f))
            };
            let (path, length) = (format!("/{}", random.u8(..2)), random.choice([0, 0, 0, 0, 1, 90]).unwrap());
            let client = text(&mut random, length);
            let mut head = http::Request::post(format!("http://bank{path}")).header("x-forwarded-for", &client[..]);
            for _ in 0..random.usize(..8) {
                let length = random.usize(..40).pow(2);
                head = head.header(format!("x-{}", random.u8(..20)), text(&mut random, length));
            }
            let length = if random.u8(..40) == 0 { 1_300_000 } else { random.usize(..200).pow(2) };
            let body = Bytes::from(text(&mut random, length));
            let mut sender = sender.clone().ready().await.unwrap();
            let (reply, mut upload) = sender.send_request(head.body(()).unwrap(), false).unwrap();
            upload.send_data(body.clone(), true).unwrap();
            let ((head, mut download), mut echoed) = (reply.await.unwrap().into_parts(), Vec::new());
            while let Some(piece) = download.data().await.transpose().unwrap() {
                download.flow_control().release_capacity(piece.len()).unwrap();
                echoed.extend(piece);
            }
            let said = format!("POST {path} (false, false) ,{}", client.escape_ascii());
            assert!(head.headers["said"] == said && head.headers["again"] == said, "seed {seed}");
            assert!(echoed == body && (head.status == 503) == (body.len() % 5 == 0), "seed {seed}");
        };
        for _ in 0..5 {
            join_all((0..8).map(|_| ask(random.fork()))).await;
        }
    };
    tallow_runtime::block_on(async move {
        for seed in 0..20 {
            run(seed).await;
        }
    })
    .unwrap();
}
