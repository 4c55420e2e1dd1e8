//! The file that `tallow verify-statement` reads.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for day in tallow_client::read_statements(bytes).unwrap_or_default() {
        _ = (day.adds_up(), day.digest());
        _ = day.read_successors().map(|successors| tallow_client::latest_key(&day.bank, &successors));
    }
});
