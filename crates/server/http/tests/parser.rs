//! Our HTTP/1.1 parser against hyper's, on seeded streams of requests that are sound or damaged.
#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic too")]

use bytes::Bytes;
use fastrand::Rng;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use std::cell::RefCell;
use tallow_http::Parser;

const SEEDS: u64 = 20_000;

/// A request's method, its path, whether it has a client's version, and its body.
type Found = (String, String, bool, Vec<u8>);

/// The whole requests in a stream that comes in pieces of this length.
fn ours(stream: &[u8], piece_bytes: usize) -> Vec<Found> {
    let (mut parser, mut pieces, mut found) = (Parser::default(), stream.chunks(piece_bytes), Vec::new());
    let mut next = || {
        let request = loop {
            match parser.head().ok()? {
                Some(request) => break request,
                None => parser.extend(pieces.next()?),
            }
        };
        loop {
            match parser.body(<[u8]>::to_vec).ok()? {
                Some(body) => return Some((request, body)),
                None => parser.extend(pieces.next()?),
            }
        }
    };
    while let Some((request, body)) = next() {
        found.push((request.head.method.to_string(), request.head.path, request.head.has_client_version, body));
        if !request.keeps_alive {
            break;
        }
    }
    found
}

async fn hypers(stream: &[u8]) -> Vec<Found> {
    let found = RefCell::new(Vec::new());
    let service = hyper::service::service_fn(async |request: hyper::Request<Incoming>| {
        let (head, body) = request.into_parts();
        let (body, has_version) = (body.collect().await?.to_bytes(), head.headers.contains_key("client-version"));
        found.borrow_mut().push((head.method.to_string(), head.uri.path().into(), has_version, body.into()));
        hyper::Result::Ok(hyper::Response::new(Empty::<Bytes>::new()))
    });
    let io = TokioIo::new(tokio::io::join(stream, tokio::io::sink()));
    _ = hyper::server::conn::http1::Builder::new().half_close(true).serve_connection(io, service).await;
    found.into_inner()
}

fn pick<'a>(random: &mut Rng, choices: &[&'a str]) -> &'a str {
    random.choice(choices).unwrap()
}

/// A request that is sound, or wrong in a way that every server must notice.
fn request(random: &mut Rng) -> String {
    let method = pick(random, &["GET", "POST", "POST", "HEAD", "OPTIONS", "\r\nPOST", "get"]);
    let target = pick(random, &["/v1/swap", "/v1/keys/00?a=b", "http://bank:1/v1/info", "*", "/é#x"]);
    let mut text = format!("{method} {target} HTTP/1.{}\r\n", pick(random, &["1", "1", "1", "1", "1", "0"]));
    for _ in 0..random.u8(..4) {
        text += pick(random, &["Host: bank", "Client-Version: 1", "x:", "x: é\t ", "Expect: 100-continue"]);
        text += pick(random, &["\r\n", "\r\n", "\n"]);
    }
    text += pick(random, &["", "", "", "", "connection: Keep-Alive\r\n", "Connection: te, close\r\n"]);
    let piece = |random: &mut Rng| pick(random, &["{}", "0\r\n\r\n", "GET /hidden HTTP/1.1\r\n\r\n", "\n"]);
    if random.bool() {
        text += pick(random, &["", "", "", "", "content-length: 3\r\n", "transfer-encoding: gzip\r\n"]);
        let codings = ["chunked", "chunked", "chunked", "CHUNKED", "gzip , chunked", "chunked, gzip", "xchunked"];
        text += &format!("Transfer-Encoding: {}\r\n\r\n", pick(random, &codings));
        for _ in 0..random.u8(..4) {
            let (data, after) = (piece(random), pick(random, &["", "", ";a=b", " ;a=\"b\""]));
            text += &format!("{:02x}{after}\r\n{data}\r\n", data.len());
        }
        text + pick(random, &["0\r\n\r\n", "0;x\r\nsum: 1\r\n\r\n"])
    } else {
        let body: String = (0..random.u8(..4)).map(|_| piece(random)).collect();
        let length = format!("Content-Length: {}{}\r\n", pick(random, &["", "", "", "", "0", " ", "+"]), body.len());
        let second = pick(random, &["", "", "", "", &length, "content-length: 99\r\n"]);
        format!("{text}{length}{second}\r\n{body}")
    }
}

/// Gives `judge` what each parser finds in each stream, after so many of its bytes have been damaged.
fn compare(damage: u8, judge: fn(&[Found], &[Found]) -> bool) {
    let test = async move {
        let mut count = 0;
        for seed in 0..SEEDS {
            let random = &mut Rng::with_seed(seed);
            let mut stream = (0..4).map(|_| request(random)).collect::<String>().into_bytes();
            for _ in 0..damage {
                let (at, byte) = (random.usize(..stream.len()), random.choice(*b"\r\n\0 \t:;,-01fx\x7f\xff"));
                stream.splice(at..at + random.usize(..2), byte.filter(|_| random.bool()));
            }
            let (whole, cut) = (ours(&stream, stream.len()), ours(&stream, random.usize(1..20)));
            let (theirs, text) = (hypers(&stream).await, stream.escape_ascii());
            assert_eq!(whole, cut, "seed {seed}: {text}");
            assert!(judge(&whole, &theirs), "seed {seed}: {text}\nours: {whole:?}\nhyper's: {theirs:?}");
            count += whole.len() as u64;
        }
        assert!(count > SEEDS / 2, "only {count} requests were found");
    };
    tallow_runtime::block_on(test).unwrap();
}

#[test]
fn it_finds_the_requests_that_hyper_does_however_they_are_cut() {
    compare(0, |ours, theirs| ours == theirs);
}

/// It may give up sooner, at a damaged trailer for example.
#[test]
fn in_a_damaged_stream_it_finds_no_request_that_hyper_does_not() {
    compare(2, |ours, theirs| theirs.starts_with(ours));
}

#[test]
fn it_holds_nothing_between_requests() {
    let mut parser = Parser::default();
    for framing in ["content-length: 2\r\n\r\n{}", "transfer-encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"] {
        parser.extend(format!("POST / HTTP/1.1\r\n{framing}").as_bytes());
        assert!(parser.head().unwrap().is_some() && parser.bytes() > 0);
        assert_eq!((parser.body(|body| body == b"{}"), parser.bytes()), (Ok(Some(true)), 0));
    }
}

/// port-8. Its refusal may never be written, and the connection is charged only for that.
#[test]
fn a_body_that_cannot_be_read_is_freed_at_once() {
    for end in ["no size\r\n", "400000\r\n"] {
        let (mut parser, chunk) = (Parser::default(), " ".repeat(1 << 20));
        parser.extend(
            format!("POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n100000\r\n{chunk}\r\n{end}").as_bytes(),
        );
        assert!(parser.head().unwrap().is_some() && parser.body(|_| ()).is_err());
        assert_eq!(parser.bytes(), 0);
    }
}
