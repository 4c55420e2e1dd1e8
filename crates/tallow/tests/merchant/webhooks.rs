//! Webhooks, at a receiver that the test answers by hand.

use crate::described;
use crate::rig::{Market, PROGRAM, text, until};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::Value;
use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

struct Receiver {
    listener: TcpListener,
    url: String,
}

impl Receiver {
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { url: format!("http://{}/hook/{}", listener.local_addr().unwrap(), "aZ3-xQ9_".repeat(20)), listener }
    }

    fn accept(&self) -> TcpStream {
        let mut socket = None;
        until("a webhook", || self.listener.accept().map(|(accepted, _)| socket = Some(accepted)).is_ok());
        socket.unwrap()
    }

    /// Checks the next delivery, answers it with this status and any headers, and returns the orders of its events.
    fn take(&self, secret: &str, answer: &str) -> Vec<String> {
        let mut reader = BufReader::new(self.accept());
        let lines = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let head: HashMap<String, String> =
            lines.filter_map(|line| line.split_once(": ").map(|(a, b)| (a.into(), b.into()))).collect();
        let mut body = vec![0; head["content-length"].parse().unwrap()];
        reader.read_exact(&mut body).unwrap();
        write!(reader.get_mut(), "HTTP/1.1 {answer}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();

        let decode = |text: &str, prefix| BASE64_STANDARD.decode(text.strip_prefix(prefix).unwrap()).unwrap();
        let key = aws_lc_rs::hmac::Key::new(aws_lc_rs::hmac::HMAC_SHA256, &decode(secret, "whsec_"));
        let signed = [format!("{}.{}.", head["webhook-id"], head["webhook-timestamp"]).as_bytes(), &body].concat();
        aws_lc_rs::hmac::verify(&key, &signed, &decode(&head["webhook-signature"], "v1,")).unwrap();
        let page: Value = serde_json::from_slice(&body).unwrap();
        described::check_body("/webhooks/events/post/requestBody", &head["content-type"], &page);
        page["events"]
            .as_array()
            .unwrap()
            .iter()
            .map(|event| event["order"].as_str().unwrap_or(text(&event["kind"])).into())
            .collect()
    }
}

/// spec-6
#[test]
fn events_are_delivered_in_order_until_they_are_taken_and_only_where_the_configuration_says() {
    let (market, till) = Market::with_shop(&[]);
    let (first, second, sell) = (Receiver::new(), Receiver::new(), |id| till.sell(id, 5, &market.issue(5)));
    sell("before");
    let settings = market.merchant(&["configure", "cafe", "--webhook", &first.url]);
    let secret = text(&settings["webhook_secret"]);
    market.add_shop("bakery", market.url(), &[]).sell("elsewhere", 5, &market.issue(5));
    sell("1");
    assert_eq!(first.take(secret, "500 Oops"), ["1"]);
    assert_eq!(first.take(secret, &format!("307 Moved\r\nlocation: {}", second.url)), ["1"]);
    assert_eq!(first.take(secret, "204 Taken"), ["1"]);
    assert!(second.listener.accept().is_err(), "it followed a redirect");

    sell("2");
    assert_eq!(first.take(secret, "503 Later"), ["2"]);
    sell("3");
    market.kill();
    assert_eq!(market.merchant(&["configure", "cafe", "--webhook", &second.url])["webhook_secret"], secret);
    market.serve();
    assert_eq!(second.take(secret, "200 OK"), ["2", "3"]);

    market.merchant(&["configure", "cafe", "--no-webhook"]);
    sell("meanwhile");
    let settings = market.merchant(&["configure", "cafe", "--webhook", &second.url]);
    assert_ne!(settings["webhook_secret"], secret);
    assert_eq!(second.take(text(&settings["webhook_secret"]), "200 OK"), ["meanwhile"]);
}

/// field-3
#[test]
fn a_receiver_that_cannot_take_a_page_is_sent_smaller_ones() {
    let ((market, till), stopped, receiver) = (Market::with_shop(&[]), Receiver::new(), Receiver::new());
    market.merchant(&["configure", "cafe", "--webhook", &stopped.url]);
    _ = ["1", "2", "3", "4"].map(|id| till.sell(id, 5, &market.issue(5)));
    let settings = market.merchant(&["configure", "cafe", "--webhook", &receiver.url]);
    let answers = ["413 Large", "413 Large", "200 OK", "413 Large", "200 OK", "200 OK"];
    let pages = answers.map(|answer| receiver.take(text(&settings["webhook_secret"]), answer).concat());
    assert_eq!(pages, ["1234", "12", "1", "23", "2", "34"]);
}

/// spec-11
#[test]
fn a_webhook_goes_to_the_socks_proxy_that_the_environment_names() {
    let ((market, till), proxy) = (Market::with_shop(&[]), Receiver::new());
    market.merchant(&["configure", "cafe", "--webhook", &proxy.url.replace("127.0.0.1", "localhost")]);
    let mut server = std::process::Command::new(PROGRAM);
    server.env_clear().env("no_proxy", "127.0.0.1");
    server.env("all_proxy", format!("socks5h://{}", proxy.listener.local_addr().unwrap()));
    market.serve_by(server);
    till.sell("1", 5, &market.issue(5));
    let mut version = [0];
    proxy.accept().read_exact(&mut version).unwrap();
    assert_eq!(version, [5]);
}

/// awning-11
#[test]
fn a_webhook_that_the_backup_lacks_begins_where_the_backup_ends() {
    let ((market, till), receiver) = (Market::with_shop(&[]), Receiver::new());
    till.sell("before", 5, &market.issue(5));
    market.merchant(&["backup", "backup"]);
    market.serve_backup("backup");
    till.sell("meanwhile", 5, &market.issue(5));
    let settings = market.merchant(&["configure", "cafe", "--webhook", &receiver.url]);
    till.sell("after", 5, &market.issue(5));
    assert_eq!(receiver.take(text(&settings["webhook_secret"]), "200 OK")[..2], ["restored", "meanwhile"]);
}

/// booth-2
#[test]
fn a_webhook_that_is_set_again_after_resume_skips_no_sale() {
    let ((market, till), receiver) = (Market::with_shop(&[]), Receiver::new());
    till.sell("before", 5, &market.issue(5));
    market.merchant(&["backup", "backup"]);
    market.restore("backup");
    till.sell("meanwhile", 5, &market.issue(5));
    let settings = market.merchant(&["configure", "cafe", "--webhook", &receiver.url]);
    till.sell("after", 5, &market.issue(5));
    assert_eq!(receiver.take(text(&settings["webhook_secret"]), "200 OK")[..2], ["restored", "meanwhile"]);
}

/// Only `restored` makes a shop put its lost orders again, and so hear that they were paid (bursar-9).
#[test]
fn the_first_webhook_of_a_shop_that_is_restored_from_its_words_gets_the_restored_event() {
    let ((market, lost), receiver) = (Market::with_shop(&[]), Receiver::new());
    lost.sell("before", 5, &market.issue(5));
    market.kill();
    std::fs::remove_dir_all(market.path("merchant")).unwrap();
    std::fs::write(market.path("words"), &lost.words).unwrap();
    let till = market.add_shop("cafe", market.url(), &["--words", "words"]);
    let settings = market.merchant(&["configure", "cafe", "--webhook", &receiver.url]);
    market.serve();
    till.sell("after", 5, &market.issue(5));
    assert_eq!(receiver.take(text(&settings["webhook_secret"]), "200 OK")[0], "restored");
}
