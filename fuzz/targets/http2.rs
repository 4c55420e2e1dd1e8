//! An HTTP/2 connection's frames. The session must give the same answers however they are cut, and hold little.
#![no_main]

use tallow_http::{Event, Session};

/// The preface, and an empty SETTINGS.
const GREETING: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// Reads each half of the stream in pieces, and after each half answers every whole request with its own body.
fn output(stream: &[u8], piece_bytes: usize) -> Vec<u8> {
    let (mut session, mut open, mut written) = (Session::default(), Vec::new(), Vec::new());
    session.receive(GREETING);
    for half in <[_; 2]>::from(stream.split_at(stream.len() / 2)) {
        for piece in half.chunks(piece_bytes) {
            session.receive(piece);
            assert!(session.bytes() <= 192 << 10, "it holds {} bytes", session.bytes());
            while let Some(event) = session.poll_event() {
                if let Event::Opened(id, _) = event {
                    session.adopt(id, |_| ());
                    open.push(id);
                }
            }
        }
        open.retain(|&id| {
            let Some(body) = session.take_body(id) else { return true };
            session.respond(id, 200, |headers| headers.add("a", b"b"), body.unwrap_or_default().into());
            false
        });
        while let output @ [_, ..] = session.output() {
            let count = output.len();
            written.extend_from_slice(output);
            session.note_written(count);
        }
    }
    written
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert_eq!(output(bytes, usize::MAX), output(bytes, 1 + bytes.len() % 7));
});
