//! UniFFI's generator, of the same version as the library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
