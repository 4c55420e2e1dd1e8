//! The one binary: every role of a node, and every command of an operator.

use std::process::ExitCode;

/// Most of what a node allocates is freed on another thread, which is slow with the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    tallow::main()
}
