//! What `src/http2` assumes of the h2 library, beyond its documents. The library is pinned, so run these before moving the pin.
//!
//! The sizes of its tables are checked against a real gateway's memory, by `gateway_memory.rs` among the program's tests.

use bytes::Bytes;
use futures_util::FutureExt;
use h2::server::{Connection, SendResponse};
use h2::{Reason, RecvStream};
use tokio::io::{AsyncWriteExt, DuplexStream};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
/// `POST /` over `http`, from HPACK's static table.
const REQUEST: &[u8] = b"\x83\x86\x84";
/// The header `a: b`, which also enters the dynamic table.
const NEW_ENTRY: &[u8] = b"\x40\x01a\x01b";
const NEWEST_ENTRY: &[u8] = b"\xbe";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn headers(flags: u8, stream: u32, parts: &[&[u8]]) -> Vec<u8> {
    frame(HEADERS, END_HEADERS | flags, stream, &parts.concat())
}

/// A server's connection, with a client that sends raw frames. No step waits, so no runtime is needed.
struct Server {
    client: DuplexStream,
    connection: Connection<DuplexStream, Bytes>,
    requests: Vec<(http::Request<RecvStream>, SendResponse<Bytes>)>,
}

impl Server {
    fn new() -> Self {
        let (mut client, server) = tokio::io::duplex(1 << 16);
        client.write_all(&[PREFACE, &frame(SETTINGS, 0, 0, b"")].concat()).now_or_never().unwrap().unwrap();
        let connection = h2::server::handshake(server).now_or_never().unwrap().unwrap();
        Self { client, connection, requests: Vec::new() }
    }

    /// Has the library read a frame. Fails if that ends the connection.
    fn read(&mut self, frame: &[u8]) -> Result<(), h2::Error> {
        self.client.write_all(frame).now_or_never().unwrap().unwrap();
        while let Some(accepted) = self.connection.accept().now_or_never() {
            self.requests.push(accepted.expect("a connection ends only with an error")?);
        }
        Ok(())
    }

    fn trailers(&mut self) -> Result<Option<http::HeaderMap>, h2::Error> {
        self.requests[0].0.body_mut().trailers().now_or_never().unwrap()
    }
}

#[test]
fn a_header_block_that_cannot_be_read_ends_the_connection() {
    assert!(Server::new().read(&headers(0, 1, &[REQUEST, NEW_ENTRY, NEWEST_ENTRY])).is_ok());
    let missing_entry = NEWEST_ENTRY;
    let string_cut_short = b"\x40\x05a";
    for field in [missing_entry, string_cut_short] {
        assert!(Server::new().read(&headers(0, 1, &[REQUEST, field])).is_err_and(|error| error.is_go_away()));
    }
}

#[test]
fn an_integer_in_a_header_block_has_five_bytes_at_most() {
    // Both are the index 19, `accept`, padded with zeros.
    assert!(Server::new().read(&headers(0, 1, &[REQUEST, b"\x0f\x84\x80\x80\x00\x01b"])).is_ok());
    assert!(Server::new().read(&headers(0, 1, &[REQUEST, b"\x0f\x84\x80\x80\x80\x00\x01b"])).is_err());
}

#[test]
fn padding_or_a_priority_that_does_not_fit_its_frame_ends_the_connection() {
    assert!(Server::new().read(&headers(PADDED, 1, &[b"\x01", REQUEST, b"\x00"])).is_ok());
    assert!(Server::new().read(&headers(PADDED, 1, &[b"\x05", REQUEST, b"\x00"])).is_err());
    assert!(Server::new().read(&headers(PRIORITY, 1, &[REQUEST])).is_err());
}

#[test]
fn the_header_block_of_a_stream_that_depends_on_itself_never_reaches_the_table() {
    let is_entered = |dependency: u32| {
        let mut server = Server::new();
        server.read(&headers(PRIORITY, 1, &[&dependency.to_be_bytes(), b"\x10", REQUEST, NEW_ENTRY])).unwrap();
        server.read(&headers(0, 3, &[REQUEST, NEWEST_ENTRY])).is_ok()
    };
    assert!(is_entered(0) && !is_entered(1));
}

#[test]
fn trailers_are_kept_only_if_they_end_their_stream() {
    let trailers = |flags| {
        let mut server = Server::new();
        server.read(&headers(0, 1, &[REQUEST])).unwrap();
        server.read(&headers(flags, 1, &[NEW_ENTRY])).unwrap();
        server.trailers()
    };
    assert_eq!(trailers(END_STREAM).unwrap().unwrap()["a"], "b");
    assert_eq!(trailers(0).unwrap_err().reason(), Some(Reason::PROTOCOL_ERROR));
}
