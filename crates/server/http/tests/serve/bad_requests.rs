//! HTTP/1.1 requests that are wrong, or that come with more behind them.

use crate::sound_requests::{CLOSE, states, status};
use crate::{Bank, with_bank};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// As most clients do, it writes its whole request before it reads, and gives up if it cannot.
async fn write_then_read(bank: &Bank, request: &str) -> String {
    let (mut socket, mut response) = (bank.connect().await, String::new());
    socket.write_all(request.as_bytes()).await.expect("the connection was reset");
    socket.read_to_string(&mut response).await.expect("the connection was reset");
    response
}

fn is_refusal(response: &str, cause: &str) -> bool {
    response.starts_with("HTTP/1.1 400") && response.contains(r#""code":10000"#) && response.contains(cause)
}

/// api-6.
#[test]
fn nothing_that_a_request_with_two_lengths_hides_is_run() {
    with_bank(None, async |bank| {
        let body = format!("9\r\n{{\"Ys\":[]}}\r\n0\r\n\r\n{}", status(1, CLOSE));
        let (length, encoding) = (format!("content-length: {}\r\n", body.len()), "transfer-encoding: chunked\r\n");
        for headers in [[&length, encoding], [encoding, &length]] {
            let request = format!("POST /v1/checkstate HTTP/1.1\r\n{}\r\n{body}", headers.concat());
            assert_eq!(states(&bank.raw(request.as_bytes()).await), [0]);
        }
    });
}

/// api-5.
#[test]
fn a_request_is_withdrawn_when_its_client_goes_whatever_followed_it() {
    with_bank(None, async |bank| {
        bank.hold(true);
        for headers in ["", CLOSE] {
            for more in ["\r\n".into(), status(1, ""), status(1000, "")] {
                let mut socket = bank.connect().await;
                socket.write_all((status(1, headers) + &more).as_bytes()).await.unwrap();
                bank.until_signer_has_work(true).await;
                drop(socket);
                bank.until_signer_has_work(false).await;
            }
        }
    });
}

/// api-10.
#[test]
fn a_client_that_sends_all_of_a_body_past_the_limit_hears_why_it_is_refused() {
    with_bank(None, async |bank| {
        let body = " ".repeat(20 << 20);
        for request in [
            format!("content-length: {}\r\n\r\n{body}", body.len()),
            format!("transfer-encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len()),
        ] {
            let response = write_then_read(bank, &format!("POST /v1/swap HTTP/1.1\r\n{request}")).await;
            assert!(is_refusal(&response, "longer than 4194304"), "{response}");
        }
    });
}

/// api-10.
#[test]
fn a_head_that_cannot_be_read_gets_a_refusal_with_a_code() {
    with_bank(None, async |bank| {
        let post = |headers: &str| format!("POST /v1/swap HTTP/1.1\r\n{headers}\r\n");
        for (request, cause) in [
            (post("content-length: x\r\n"), "content-length"),
            (post(&"a: b\r\n".repeat(513)), "too large"),
            (post(&format!("a: {}\r\n", "b".repeat(1 << 20))), "too large"),
            ("\x01\r\n\r\n".into(), "method"),
        ] {
            for earlier in [String::new(), status(1, ""), "OPTIONS / HTTP/1.1\r\n\r\n".into()] {
                let responses = write_then_read(bank, &format!("{earlier}{request}")).await;
                let last = &responses[responses.rfind("HTTP/1.1").unwrap()..];
                assert!(is_refusal(last, cause), "{responses}");
                assert_eq!(responses.matches("HTTP/1.1").count(), 1 + usize::from(!earlier.is_empty()), "{responses}");
            }
        }
    });
}

/// api-10.
#[test]
fn as_many_headers_are_taken_as_over_http2() {
    with_bank(None, async |bank| {
        assert_eq!(states(&bank.raw(status(1, &("a: b\r\n".repeat(510) + CLOSE)).as_bytes()).await), [1]);
    });
}
