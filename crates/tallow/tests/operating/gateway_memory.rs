//! What a gateway charges its clients, against what its process holds. The charges are estimates of libraries' insides, so
//! a new version of one can make them wrong.

use crate::bank::{Bank, PATIENCE, page};
use std::io::{Read, Write};
use std::net::TcpStream;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const WHOLE: u8 = END_STREAM | END_HEADERS;
/// In HPACK: `GET http /`, `POST http /v1/checkstate`, and a request that has only `:status`.
const GET: &[u8] = b"\x82\x86\x84";
const POST: &[u8] = b"\x83\x86\x04\x0e/v1/checkstate";
const MALFORMED: &[u8] = b"\x88";
/// What the allocator and the rest of the gateway may add meanwhile.
const SLACK_BYTES: u64 = 24 << 20;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Just enough HTTP/2 to send any frames.
struct Http2 {
    socket: TcpStream,
    next_stream: u32,
    bodies_read: usize,
}

impl Http2 {
    fn connect(bank: &Bank) -> Self {
        let socket = TcpStream::connect(bank.gateways()[0].trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.set_nodelay(true).unwrap();
        let mut client = Self { socket, next_stream: 1, bodies_read: 0 };
        let window = frame(WINDOW_UPDATE, 0, 0, &(1_u32 << 30).to_be_bytes());
        client.send(&[&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[]), &window].concat());
        client
    }

    /// Sends the frames of so many new streams in one piece.
    fn open(&mut self, streams: usize, frames: impl Fn(u32) -> Vec<u8>) {
        let bytes: Vec<_> = (self.next_stream..).step_by(2).take(streams).flat_map(frames).collect();
        self.next_stream += 2 * streams as u32;
        self.send(&bytes);
    }

    /// Waits until the gateway has read these bytes.
    fn send(&mut self, bytes: &[u8]) {
        self.socket.write_all(&[bytes, &frame(PING, 0, 0, &[0; 8])].concat()).unwrap();
        self.read_until(PING);
    }

    fn read_until(&mut self, kind: u8) {
        let mut head = [0xff; 9];
        while head[3] != kind {
            self.socket.read_exact(&mut head).unwrap();
            self.socket.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()]).unwrap();
            self.bodies_read += usize::from(head[3..5] == [DATA, END_STREAM]);
        }
    }
}

/// The gateway's resident size, and what it charges its clients.
fn measure(bank: &Bank) -> [u64; 2] {
    let gateway = bank.node("a-gateway");
    let number = |text: String, name: &str| -> u64 {
        let lines = text.lines().filter(|line| line.starts_with(name));
        lines.map(|line| line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()).sum()
    };
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.pid)).unwrap();
    [1024 * number(status, "VmRSS"), number(page(&gateway, "/metrics").unwrap(), "tallow_http_client_bytes")]
}

/// Has so many connections each do this, and then stay open.
fn is_charged_for(connections: usize, act: impl Fn(&mut Http2)) {
    let bank = Bank::start(&[]);
    let [before, _] = measure(&bank);
    let mut clients: Vec<_> = (0..connections).map(|_| Http2::connect(&bank)).collect();
    clients.iter_mut().for_each(act);
    let [resident, charged] = measure(&bank);
    let held = resident.saturating_sub(before);
    println!("held {} MiB, charged {} MiB", held >> 20, charged >> 20);
    assert!(held <= charged + SLACK_BYTES, "{} MiB are held, and {} charged", held >> 20, charged >> 20);
}

/// Makes 8,192 streams of these frames, a few at a time.
fn streams_are_charged(frames: impl Fn(u32) -> Vec<u8>) {
    is_charged_for(20, |client| {
        for _ in 0..128 {
            client.open(64, &frames);
            client.open(1, |stream| frame(HEADERS, WHOLE, stream, GET));
        }
    });
}

/// api-4.
#[test]
fn malformed_requests_are_charged() {
    streams_are_charged(|stream| frame(HEADERS, WHOLE, stream, MALFORMED));
}

/// api-4, where the gateway writes no reset.
#[test]
fn malformed_requests_that_their_client_resets_are_charged() {
    streams_are_charged(|it| [frame(HEADERS, WHOLE, it, MALFORMED), frame(RST_STREAM, 0, it, &[0, 0, 0, 8])].concat());
}

/// api-4, with nothing malformed.
#[test]
fn requests_that_are_answered_before_they_end_are_charged() {
    streams_are_charged(|stream| frame(HEADERS, END_HEADERS, stream, b"\x02\x07OPTIONS\x86\x84"));
}

/// api-12, by a header block that never ends. Nothing may follow it, so a first request shows that it has been read.
#[test]
fn headers_that_are_half_decoded_are_charged() {
    let new_names = (0..450).flat_map(|n: u16| [&[0, 3][..], format!("{n:03}").as_bytes(), &[0]].concat());
    let block: Vec<_> = GET.iter().copied().chain(new_names).collect();
    is_charged_for(800, |client| {
        client.socket.write_all(&[frame(HEADERS, WHOLE, 1, GET), frame(HEADERS, 0, 3, &block)].concat()).unwrap();
        client.read_until(DATA);
    });
}

/// api-12.
#[test]
fn a_body_in_small_frames_is_charged() {
    is_charged_for(200, |client| {
        client.open(1, |stream| {
            let body = [frame(DATA, 0, stream, b" ").repeat(1500), frame(DATA, END_STREAM, stream, br#"{"Ys":[]}"#)];
            [frame(HEADERS, END_HEADERS, stream, POST), body.concat()].concat()
        });
    });
}

/// api-12, by the table of headers.
#[test]
fn buffers_that_indexed_headers_keep_alive_are_charged() {
    let (block, unknown_frame) = ([GET, b"\x41\x01a"].concat(), frame(0xff, 0, 0, &[1; 16_000]));
    is_charged_for(60, |client| {
        for _ in 0..100 {
            client.open(1, |stream| [frame(HEADERS, WHOLE, stream, &block), unknown_frame.clone()].concat());
        }
    });
}

/// api-12, by the buffers into which headers are decoded.
#[test]
fn buffers_that_coded_headers_keep_alive_are_charged() {
    // A header of 8,000 zeros in 5,000 bytes of Huffman's code, and an authority of one `a`.
    let block = [GET, b"\x41\x81\x1f\x00\x01x\xff\x89\x26", &[0; 5000]].concat();
    is_charged_for(60, |client| (0..100).for_each(|_| client.open(1, |stream| frame(HEADERS, WHOLE, stream, &block))));
}

/// api-12, by the frames of responses that have no window.
#[test]
fn responses_that_have_waited_are_charged_after_they_are_gone() {
    let window = |bytes: u16| frame(SETTINGS, 0, 0, &[&[0, 4, 0, 0], &bytes.to_be_bytes()[..]].concat());
    is_charged_for(20, |client| {
        client.send(&window(0));
        (0..60).for_each(|_| client.open(64, |stream| frame(HEADERS, WHOLE, stream, GET)));
        client.send(&window(60_000));
        while client.bodies_read < 60 * 64 {
            client.send(&[]);
        }
    });
}

/// port-2. Each field is one byte: `accept-charset`, from HPACK's static table.
#[test]
fn trailers_are_charged() {
    is_charged_for(1, |client| {
        client.send(&frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]));
        for _ in 0..30 {
            client.open(64, |stream| {
                let head = frame(HEADERS, END_HEADERS, stream, b"\x82\x86\x04\x08/v1/keys");
                [head, frame(HEADERS, WHOLE, stream, &[0x8f; 340])].concat()
            });
        }
    });
}
