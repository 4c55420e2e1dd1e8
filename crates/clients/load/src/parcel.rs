//! Several swaps in one request to `POST /v1/swaps`.

use serde::Deserialize;
use serde_json::value::RawValue;

/// Replaces `body` with a request for so many swaps, each of which `write` appends. Returns the path.
pub fn pack(count: usize, body: &mut Vec<u8>, mut write: impl FnMut(usize, &mut Vec<u8>)) -> &'static str {
    body.clear();
    for index in 0..count {
        body.extend_from_slice(if index == 0 { br#"{"swaps":["# } else { b"," });
        write(index, body);
    }
    body.extend_from_slice(b"]}");
    "/v1/swaps"
}

/// The status and the body of each swap's result.
pub fn unpack(body: &[u8]) -> Option<Vec<(u16, &[u8])>> {
    #[derive(Deserialize)]
    struct Reply<'a> {
        #[serde(borrow)]
        results: Vec<Item<'a>>,
    }
    #[derive(Deserialize)]
    struct Item<'a> {
        status: u16,
        #[serde(borrow)]
        body: &'a RawValue,
    }
    let Reply { results } = serde_json::from_str(str::from_utf8(body).ok()?).ok()?;
    Some(results.into_iter().map(|item| (item.status, item.body.get().as_bytes())).collect())
}
