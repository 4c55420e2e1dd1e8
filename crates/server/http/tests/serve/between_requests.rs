//! An HTTP/1.1 connection's buffer is freed between requests, which no client may notice.

use crate::{Y, with_bank};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const PREFLIGHT: &str = "OPTIONS /v1/swap HTTP/1.1\r\n\r\n";

#[test]
fn a_request_that_begins_in_the_packet_of_another_is_answered_wherever_it_is_cut() {
    with_bank(None, async |bank| {
        let body = json!({ "Ys": [Y] }).to_string();
        let status = format!(
            "POST /v1/checkstate HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        for (start, rest) in (0..status.len()).map(|cut| status.split_at(cut)) {
            let (mut socket, mut heard) = (bank.connect().await, Vec::new());
            socket.write_all(format!("{PREFLIGHT}{start}").as_bytes()).await.unwrap();
            assert!(socket.read_buf(&mut heard).await.unwrap() > 0);
            socket.write_all(rest.as_bytes()).await.unwrap();
            socket.read_to_end(&mut heard).await.unwrap();
            let heard = String::from_utf8(heard).unwrap();
            assert!(heard.matches("HTTP/1.1 2").count() == 2 && heard.contains("UNSPENT"), "{start}: {heard}");
        }
    });
}

#[test]
fn nothing_behind_the_last_request_of_a_connection_is_taken_for_another() {
    with_bank(None, async |bank| {
        for last in ["connection: close", "content-length: 1000000"] {
            for before in 0..34 {
                let sent = format!("{}OPTIONS / HTTP/1.1\r\n{last}\r\n\r\n{PREFLIGHT}", PREFLIGHT.repeat(before));
                assert_eq!(bank.raw(sent.as_bytes()).await.matches("HTTP/1.1 204").count(), before + 1, "{last}");
            }
        }
    });
}
