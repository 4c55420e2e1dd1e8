//! The one binary: every role of a node, and every command of an operator.

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "an allocator is unsafe by nature")]
mod allocator;

#[cfg(target_arch = "x86_64")]
use allocator::Allocator;
#[cfg(not(target_arch = "x86_64"))]
use mimalloc::MiMalloc as Allocator;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    tallow::main()
}
