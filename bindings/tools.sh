# shellcheck shell=bash
# Installs what `build` and `check` need, and links it into .tools/.

# shellcheck source=interop/cache.sh
source ../interop/cache.sh
export CARGO_TARGET_DIR=$cache/bindings
mkdir -p .tools

wasm_bindgen() {
    cargo install --quiet --locked --debug --root "$1" --target-dir "$1/build" --bin wasm-bindgen "wasm-bindgen-cli@$2"
    rm -rf "$1/build"
}

node_packages() {
    cp "$2" js/package.json "$1"
    (cd "$1" && npm ci --ignore-scripts --no-audit --no-fund --loglevel=error)
}

python_tools() {
    python3 -m venv "$1"
    "$1/bin/pip" install --quiet --disable-pip-version-check "$2" --requirement "$3"
}

install_js_tools() {
    # conda-forge has no standard library for WebAssembly of Rust 1.95. Clang compiles libsecp256k1.
    cached .tools/wasm conda_packages rust=1.96.0 rust-std-wasm32-unknown-unknown=1.96.0 clang=22 llvm-tools=22
    cached .tools/wasm-bindgen wasm_bindgen 0.2.132
    cached .tools/node conda_packages nodejs=22.22.3
    PATH=$PWD/.tools/node/bin:$PATH
    cached .tools/wallet-js node_packages js/package-lock.json
    ln -sfn ../.tools/wallet-js/node_modules js/node_modules
}

install_python_tools() {
    cached .tools/python python_tools maturin==1.17.3 ../interop/requirements-tools.txt
}

# Runs a command with the compilers for WebAssembly.
for_wasm() {
    local bin
    bin=$(realpath .tools/wasm/bin)
    # WebAssembly has no 128-bit product, so libsecp256k1 is faster on 32-bit limbs.
    RUSTC=$bin/rustc CC_wasm32_unknown_unknown=$bin/clang AR_wasm32_unknown_unknown=$bin/llvm-ar \
        CFLAGS_wasm32_unknown_unknown=-DUSE_FORCE_WIDEMUL_INT64 "$@"
}
