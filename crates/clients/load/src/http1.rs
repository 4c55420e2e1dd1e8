//! Finds the end of an HTTP/1.1 reply.

use httparse::Status;
use std::io;
use std::time::Duration;
use tallow_wallet::failover::retry_after;

/// A whole reply.
#[derive(Debug, PartialEq, Eq)]
pub struct Head {
    pub status: u16,
    /// The server will close the connection.
    pub closing: bool,
    pub retry_after: Duration,
}

/// If `bytes` hold a whole reply, replaces `body` with its body.
pub fn parse(bytes: &[u8], body: &mut Vec<u8>) -> io::Result<Option<Head>> {
    let mut headers = [httparse::EMPTY_HEADER; 48];
    let mut reply = httparse::Response::new(&mut headers);
    let Status::Complete(start) = reply.parse(bytes).map_err(io::Error::other)? else { return Ok(None) };
    let header = |name| reply.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name)).map(|h| h.value);
    let says = |name, value: &[u8]| header(name).is_some_and(|found| found.eq_ignore_ascii_case(value));
    body.clear();
    let whole = match header("content-length").and_then(|value| str::from_utf8(value).ok()?.parse().ok()) {
        Some(length) => bytes[start..].get(..length).map(|bytes| body.extend_from_slice(bytes)).is_some(),
        None if says("transfer-encoding", b"chunked") => join_chunks(&bytes[start..], body)?,
        None => return Err(io::Error::other("the reply has no length")),
    };
    Ok(whole.then(|| Head {
        status: reply.code.unwrap_or_default(),
        closing: says("connection", b"close"),
        retry_after: header("retry-after").map_or(Duration::ZERO, |value| retry_after(value, body)),
    }))
}

fn join_chunks(mut bytes: &[u8], body: &mut Vec<u8>) -> io::Result<bool> {
    loop {
        let size = httparse::parse_chunk_size(bytes).map_err(|_| io::Error::other("a chunk's size is unreadable"))?;
        let Status::Complete((start, size)) = size else { return Ok(false) };
        let Some((chunk, [_, _, rest @ ..])) = bytes[start..].split_at_checked(size as usize) else { return Ok(false) };
        if size == 0 {
            return Ok(true);
        }
        body.extend_from_slice(chunk);
        bytes = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_reply_is_whole_only_at_its_last_byte(parts in proptest::collection::vec("[ -~\r\n]{1,40}", 0..4)) {
            let text = parts.concat();
            let chunks: String = parts.iter().map(|part| format!("{:x}\r\n{part}\r\n", part.len())).collect();
            let plain = format!("Content-Length: {}\r\n\r\n{text}", text.len());
            for rest in [plain, format!("transfer-encoding: chunked\r\n\r\n{chunks}0\r\n\r\n")] {
                let (reply, mut body) = (format!("HTTP/1.1 400 Bad\r\nRetry-After: 2\r\n{rest}").into_bytes(), Vec::new());
                assert!((0..reply.len()).all(|end| parse(&reply[..end], &mut body).unwrap().is_none()));
                let head = Head { status: 400, closing: false, retry_after: Duration::from_secs(2) };
                assert_eq!(parse(&reply, &mut body).unwrap(), Some(head));
                assert_eq!(body, text.as_bytes());
            }
        }

        #[test]
        fn noise_never_yields_more_than_was_sent(noise in "[0-9a-f\r\n]{0,60}") {
            let mut body = Vec::new();
            let _ = parse(format!("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n{noise}").as_bytes(), &mut body);
            assert!(body.len() <= noise.len());
        }
    }
}
