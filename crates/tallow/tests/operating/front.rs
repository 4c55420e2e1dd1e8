//! A proxy between the treasury's commands and the bank, which a test can tell to change or withhold replies.

use crate::bank::{Bank, PATIENCE};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use tallow_wallet::Client;

/// A reply's status and bytes.
pub type Reply = (u16, Vec<u8>);

/// Names a proxy as the bank's URL in `bank.toml`. `edit` is given each request's path and the bank's reply.
pub fn put_in_front(bank: &Bank, edit: impl Fn(&str, Reply) -> Reply + Send + Sync + 'static) {
    put_around(bank, move |path, pass_on| edit(path, pass_on()));
}

/// The same, but it is for `handle` to pass the request on.
pub fn put_around(bank: &Bank, handle: impl Fn(&str, &dyn Fn() -> Reply) -> Reply + Send + Sync + 'static) {
    let (listener, shared) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new((bank.client(), handle)));
    let setting = format!("[public]\nurl = \"http://{}\"\n", listener.local_addr().unwrap());
    bank.edit_plan(|plan| plan.replace("[public]\n", &setting));
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let shared = Arc::clone(&shared);
            std::thread::spawn(move || relay(&socket, &shared.0, &shared.1));
        }
    });
}

fn relay(mut socket: &TcpStream, bank: &Client, handle: &impl Fn(&str, &dyn Fn() -> Reply) -> Reply) -> io::Result<()> {
    let mut reader = BufReader::new(socket);
    let head: Vec<_> = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let path = head.first().and_then(|line| line.split(' ').nth(1)).ok_or(io::ErrorKind::UnexpectedEof)?;
    let mut body = head.iter().find_map(|it| Some(vec![0; it.strip_prefix("content-length: ")?.parse().ok()?]));
    body.as_mut().map(|body| reader.read_exact(body)).transpose()?;
    let (status, reply) = handle(path, &|| bank.attempt(path, body.as_deref(), PATIENCE).unwrap_or((502, Vec::new())));
    write!(socket, "HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", reply.len())?;
    socket.write_all(&reply)
}
