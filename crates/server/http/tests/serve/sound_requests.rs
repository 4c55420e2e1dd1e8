//! Sound HTTP/1.1 requests, and their responses.

use crate::{Y, until, with_bank, with_limits};
use serde_json::json;
use std::time::Duration;
use tallow_http::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::spawn_local;

pub const CLOSE: &str = "connection: close\r\n";

pub fn status(coins: usize, headers: &str) -> String {
    let body = json!({ "Ys": vec![Y; coins] }).to_string();
    format!("POST /v1/checkstate HTTP/1.1\r\n{headers}content-length: {}\r\n\r\n{body}", body.len())
}

/// How many states each response holds.
pub fn states(responses: &str) -> Vec<usize> {
    responses.split("HTTP/1.1 200 OK").skip(1).map(|response| response.matches("UNSPENT").count()).collect()
}

#[test]
fn the_last_response_differs_only_in_saying_so() {
    with_bank(None, async |bank| {
        let both = bank.raw((status(1, "") + &status(1, CLOSE)).as_bytes()).await;
        let lines = both.split_inclusive("\r\n").filter(|line| *line != CLOSE);
        let both: String =
            lines.map(|line| if line.starts_with("date: ") && line.len() == 37 { "date" } else { line }).collect();
        let (first, last) = both.split_at(both.len() / 2);
        assert_eq!((first, states(first)), (last, vec![1]));
    });
}

#[test]
fn a_client_that_waits_for_leave_to_send_its_body_gets_it_unless_that_is_too_large() {
    with_bank(None, async |bank| {
        let request = status(2, &format!("expect: 100-continue\r\n{CLOSE}"));
        let (head, body) = request.split_at(request.find('{').unwrap());
        let (mut socket, mut leave, mut response) = (bank.connect().await, [0; 25], String::new());
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_exact(&mut leave).await.unwrap();
        assert_eq!(&leave, b"HTTP/1.1 100 Continue\r\n\r\n");
        socket.write_all(body.as_bytes()).await.unwrap();
        socket.read_to_string(&mut response).await.unwrap();
        assert_eq!(states(&response), [2]);

        let large = b"POST /v1/swap HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 5000000\r\n\r\n";
        assert!(bank.raw(large).await.starts_with("HTTP/1.1 400"));
    });
}

#[test]
fn an_http_1_0_connection_is_kept_only_if_its_client_asks() {
    with_bank(None, async |bank| {
        let keep = "connection: keep-alive\r\n";
        let requests = [status(1, keep), status(2, ""), status(3, "")].concat().replace("HTTP/1.1", "HTTP/1.0");
        let responses = bank.raw(requests.as_bytes()).await;
        assert!(states(&responses) == [1, 2] && responses.matches(keep).count() == 1, "{responses}");
    });
}

#[test]
fn pipelined_requests_are_answered_in_order_to_a_client_that_reads_late() {
    with_bank(None, async |bank| {
        let sizes = [1, 400, 2].repeat(200);
        let requests: String = sizes.iter().map(|coins| status(*coins, "")).chain([status(3, CLOSE)]).collect();
        let (mut reader, mut writer) = bank.connect().await.into_split();
        let sent = spawn_local(async move {
            writer.write_all(requests.as_bytes()).await.unwrap();
            writer
        });
        tokio::time::sleep(Duration::from_millis(500)).await;
        let mut responses = String::new();
        reader.read_to_string(&mut responses).await.unwrap();
        drop(sent.await);
        assert_eq!(states(&responses), [sizes, vec![3]].concat());
    });
}

#[test]
fn the_next_request_may_come_while_one_waits_wherever_it_is_cut() {
    with_bank(None, async |bank| {
        let next = status(2, CLOSE);
        for (start, rest) in (0..next.len()).step_by(7).map(|cut| next.split_at(cut)) {
            bank.hold(true);
            let (mut socket, mut heard) = (bank.connect().await, Vec::new());
            socket.write_all(status(1, "").as_bytes()).await.unwrap();
            bank.until_signer_has_work(true).await;
            socket.write_all(start.as_bytes()).await.unwrap();
            bank.hold(false);
            assert!(socket.read_buf(&mut heard).await.unwrap() > 0);
            socket.write_all(rest.as_bytes()).await.unwrap();
            socket.read_to_end(&mut heard).await.unwrap();
            assert_eq!(states(&String::from_utf8(heard).unwrap()), [1, 2], "{start}");
        }
    });
}

#[test]
fn a_request_is_withdrawn_when_its_client_goes() {
    with_bank(None, async |bank| {
        bank.hold(true);
        let mut socket = bank.connect().await;
        socket.write_all(status(1, "").as_bytes()).await.unwrap();
        bank.until_signer_has_work(true).await;
        drop(socket);
        bank.until_signer_has_work(false).await;
    });
}

#[test]
fn a_stopping_server_answers_the_request_that_waits_and_no_other() {
    with_bank(None, async |bank| {
        bank.hold(true);
        let stop = async {
            bank.until_signer_has_work(true).await;
            bank.remote.stop().await;
            until(async || TcpStream::connect(bank.address).await.is_err()).await;
            bank.hold(false);
        };
        let requests = status(1, "") + &status(2, "");
        let (response, ()) = tokio::join!(bank.raw(requests.as_bytes()), stop);
        assert!(response.contains(CLOSE) && states(&response) == [1], "{response}");
    });
}

#[test]
fn the_connection_is_closed_once_it_is_idle() {
    with_limits(None, Limits { idle_time: Duration::from_millis(200), ..Limits::default() }, async |bank| {
        assert_eq!(states(&bank.raw(status(1, "").as_bytes()).await), [1]);
    });
}
