//! Payment requests and what payers post. A request that can be read must read the same after it is written.
#![no_main]

use tallow_cashu::request::{PaymentPayload, PaymentRequest};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // The fuzzer gets further if it changes the bytes under the encoding.
    let plain = format!("creqA{}", base64::Engine::encode(&base64::prelude::BASE64_URL_SAFE, bytes));
    let compact = bech32::encode::<bech32::Bech32m>(bech32::Hrp::parse_unchecked("creqb"), bytes).unwrap_or_default();
    for text in [plain, compact, String::from_utf8_lossy(bytes).into()] {
        if let Ok(request) = text.parse::<PaymentRequest>() {
            for written in request.to_compact().into_iter().chain([request.to_string()]) {
                let again: PaymentRequest = written.parse().unwrap();
                assert_eq!((again.amount, again.post(), &again.lock), (request.amount, request.post(), &request.lock));
            }
        }
    }
    if let Ok(payload) = PaymentPayload::parse(bytes) {
        let again = PaymentPayload::parse(payload.to_json().as_bytes()).unwrap();
        assert_eq!((again.id, again.token.amount()), (payload.id, payload.token.amount()));
    }
});
