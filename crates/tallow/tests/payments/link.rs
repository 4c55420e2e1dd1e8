//! Links that lose, repeat or delay 30% of the messages on them.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::Duration;
use tallow_wallet::{Client, seeded};

/// Longer than a wallet's first retries take, so that late copies arrive among later steps.
const DELAY_MAX_MS: u64 = 300;

/// When each copy of one message arrives.
pub fn copies() -> Vec<Duration> {
    let mut random = seeded();
    let late = Duration::from_millis(random.u64(..DELAY_MAX_MS));
    match random.u8(..10) {
        0 => vec![],
        1 => vec![Duration::ZERO, late],
        2 => vec![late],
        _ => vec![Duration::ZERO],
    }
}

/// Starts a lossy proxy in front of a gateway, and returns its URL.
pub fn proxy(gateway: &str) -> String {
    serve(gateway, relay)
}

/// Starts a proxy that answers 503 at one path, and returns its URL.
pub fn proxy_without(gateway: &str, refused: &'static str) -> String {
    proxy_with(gateway, move |path| (path == refused).then(|| (503, Vec::new())))
}

/// Starts a proxy that passes on each request for whose path `intercept` has no reply, and returns its URL.
pub fn proxy_with(gateway: &str, intercept: impl Fn(&str) -> Option<(u16, Vec<u8>)> + Send + Sync + 'static) -> String {
    let intercept = Arc::new(intercept);
    serve(gateway, move |socket, client| {
        let mut reader = BufReader::new(socket);
        loop {
            let (path, body) = read_request(&mut reader)?;
            let reply = intercept(path.trim_end_matches("?bank"))
                .map_or_else(|| client.attempt(&path, body.as_deref(), Duration::MAX), Ok);
            write_reply(socket, reply.map_err(io::Error::other)?)?;
        }
    })
}

fn serve(gateway: &str, relay: impl Fn(&TcpStream, &Arc<Client>) -> io::Result<()> + Clone + Send + 'static) -> String {
    let client = Arc::new(Client::new(&[gateway.to_owned()], None).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    spawn(move || {
        for socket in listener.incoming().flatten() {
            let (client, relay) = (Arc::clone(&client), relay.clone());
            spawn(move || relay(&socket, &client));
        }
    });
    url
}

/// A loss closes the connection. Silence would tell the wallet no more, and would only make it wait for its timeout.
fn relay(socket: &TcpStream, client: &Arc<Client>) -> io::Result<()> {
    let lost = || io::Error::from(io::ErrorKind::ConnectionAborted);
    let mut reader = BufReader::new(socket);
    loop {
        let request = Arc::new(read_request(&mut reader)?);
        let deliver = |delay| {
            let (client, request) = (Arc::clone(client), Arc::clone(&request));
            spawn(move || {
                sleep(delay);
                client.attempt(&request.0, request.1.as_deref(), Duration::MAX)
            })
        };
        let delays = copies();
        let first = delays.iter().copied().map(deliver).collect::<Vec<_>>().into_iter().next().ok_or_else(lost)?;
        // Half of the delayed requests reach the bank after the wallet has given them up.
        if !delays[0].is_zero() && seeded().bool() {
            return Err(lost());
        }
        let reply = first.join().unwrap().map_err(io::Error::other)?;
        sleep(*copies().first().ok_or_else(lost)?);
        write_reply(socket, reply)?;
    }
}

fn write_reply(mut socket: &TcpStream, (status, body): (u16, Vec<u8>)) -> io::Result<()> {
    let head = format!("HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), &body].concat())
}

fn read_request(reader: &mut impl BufRead) -> io::Result<(String, Option<Vec<u8>>)> {
    let head: Vec<_> = reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let path = head.first().and_then(|line| line.split(' ').nth(1)).ok_or(io::ErrorKind::UnexpectedEof)?;
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = length.map(|length| vec![0; length]);
    body.as_mut().map(|body| reader.read_exact(body)).transpose()?;
    Ok((path.to_owned(), body))
}
