//! How the commands reach the bank and their folder: passwords, proxies, and other commands.

use crate::town::Town;
use crate::user::{Reply, User};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::spawn;

/// Joins each connection to the gateway once `greet` has dealt with its opening, and keeps what `greet` returns.
fn relay(gateway: &str, greet: fn(&mut BufReader<TcpStream>, &mut TcpStream) -> io::Result<String>) -> (String, Seen) {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").unwrap(), Seen::default());
    let (address, gateway, kept) = (listener.local_addr().unwrap(), gateway.replace("http://", ""), Arc::clone(&seen));
    spawn(move || {
        for client in listener.incoming().flatten() {
            let (mut bank, kept) = (TcpStream::connect(&gateway).unwrap(), Arc::clone(&kept));
            spawn(move || {
                let (mut back, mut client) = (client.try_clone()?, BufReader::new(client));
                let greeting = greet(&mut client, &mut bank)?;
                kept.lock().unwrap().push(greeting);
                let mut replies = bank.try_clone()?;
                spawn(move || io::copy(&mut replies, &mut back));
                io::copy(&mut client, &mut bank).and_then(|_| bank.shutdown(Shutdown::Both))
            });
        }
    });
    (address.to_string(), seen)
}

type Seen = Arc<Mutex<Vec<String>>>;

/// Passes the first request's head on, and returns it.
fn http(client: &mut BufReader<TcpStream>, bank: &mut TcpStream) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") && client.read_line(&mut head)? > 0 {}
    bank.write_all(head.as_bytes()).map(|()| head)
}

/// Grants a SOCKS5 request for a name, and returns the name.
fn socks(client: &mut BufReader<TcpStream>, _: &mut TcpStream) -> io::Result<String> {
    let take = |client: &mut BufReader<TcpStream>, count: u8| {
        let mut bytes = vec![0; count.into()];
        client.read_exact(&mut bytes).map(|()| bytes)
    };
    let methods = take(client, 2)?[1];
    take(client, methods)?;
    client.get_mut().write_all(&[5, 0])?;
    let length = take(client, 5)?[4];
    let name = take(client, length + 2)?;
    client.get_mut().write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    Ok(String::from_utf8_lossy(&name[..length.into()]).into())
}

/// An address that refuses connections. While the socket lives, no other test's server can be given its port.
fn closed_port() -> (tokio::net::TcpSocket, std::net::SocketAddr) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// url-1
#[test]
fn a_password_in_the_url_goes_to_the_bank_and_nowhere_else() {
    let (town, (_held, closed)) = (Town::start(&[]), closed_port());
    let ((address, heads), user) = (relay(&town.url, http), User::new(town.path("user")));
    let url = format!("http://till:hunter2@{address}");
    user.init(&url);
    user.ok(&["receive", &town.issue(100)]);
    for _ in 0..2 {
        assert_eq!(
            tallow_wallet::find_token(&user.ok(&["send", "1", "--order=new"])).unwrap().mint,
            format!("http://{address}")
        );
        assert!(!tallow_wallet::find_invoice(&user.ok(&["invoice", "1"])).unwrap().mint.contains("hunter2"));
        user.ok(&["gateways", "--url", &url]);
    }
    assert!(heads.lock().unwrap().iter().all(|head| head.contains("Basic dGlsbDpodW50ZXIy")));
    for password in ["hunter2", "hunter2,x", "hunter2/x", "hunter2 x"] {
        let failed = user.once(&["gateways", "--patience=0s", "--url", &format!("http://till:{password}@{closed}")]);
        assert!(failed.status != 0 && !failed.remarks.contains("hunter2"), "{failed:?}");
    }
}

/// route-1
#[test]
fn a_command_takes_the_proxy_in_its_environment_or_sends_nothing() {
    let town = Town::start(&[]);
    let user = User::new(town.path("user"));
    user.init(&town.url.replace("127.0.0.1", "localhost"));
    let receive_within = |patience: &str, token: &str, variable: &str, proxy: &str| {
        let mut command = user.command(&["receive", token, "--patience", patience]);
        Reply::from(command.env_clear().env(variable, proxy).output().unwrap())
    };
    let receive = |token: &str, variable: &str, proxy: &str| receive_within("2min", token, variable, proxy);
    let (address, heads) = relay(&town.url, http);
    assert_eq!(receive(&town.issue(1), "HTTP_PROXY", &address).out, "cleared: 1 sat");
    assert!(heads.lock().unwrap().first().is_some_and(|head| head.contains(" http://localhost:")), "it went straight");
    let (address, names) = relay(&town.url, socks);
    assert_eq!(receive(&town.issue(2), "ALL_PROXY", &format!("socks5h://{address}")).out, "cleared: 2 sat");
    assert_eq!(names.lock().unwrap().first().map(String::as_str), Some("localhost"));

    let (token, (_held, closed)) = (town.issue(4), closed_port());
    for (proxy, status) in [(format!("socks6://me:hunter2@{address}"), 1), (format!("http://me:hunter2@{closed}"), 4)] {
        let Reply { status: given, remarks, .. } = receive_within("5s", &token, "all_proxy", &proxy);
        assert!(given == status && remarks.contains("all_proxy") && !remarks.contains("hunter2"), "{remarks}");
    }
    assert_eq!(town.user("other").ok(&["receive", &token]), "cleared: 4 sat");
}

/// busy-1
#[test]
fn commands_on_one_wallet_take_turns() {
    let town = Town::start(&[]);
    let (shop, tokens) = (town.user("shop"), [1, 2, 4, 8, 16, 32, 64, 128].map(|amount| town.issue(amount)));
    std::thread::scope(|scope| tokens.iter().for_each(|token| _ = scope.spawn(|| shop.ok(&["receive", token]))));
    assert_eq!(shop.ok(&["balance"]), "355 sat");

    let _held = tallow_disk::OsDisk::new(&shop.folder).unwrap();
    let late = shop.once(&["balance", "--patience=100ms"]);
    assert!(late.status == 4 && late.remarks.contains("in use"), "{late:?}");
}
