//! What every Tallow process asks of the operating system.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Mutex;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Held while the process replaces its program.
static EXEC: Mutex<()> = Mutex::new(());

/// Replaces this process's program, and returns only if that fails.
///
/// Linux starts no thread meanwhile, so any other thread that wants one panics. That must not end the process.
pub fn exec(command: &mut Command) -> io::Error {
    let _under_way = EXEC.lock();
    command.exec()
}

/// Makes a panic on any thread end the process. A node that carried on without one of its threads would look alive.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        drop(EXEC.lock());
        // The report blocks if nobody reads standard error.
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(1));
            std::process::abort();
        });
        report(panic);
        std::process::abort();
    }));
}

/// Keeps this process's memory out of core dumps, and makes the files that it creates its owner's alone.
pub fn keep_secrets() -> io::Result<()> {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    // The limit below does not bind a dump that Linux pipes to a program. Other systems have no such file.
    _ = std::fs::write("/proc/self/coredump_filter", "0");
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

/// For a process with the bank's keys: keeps other processes of the same user from reading its memory.
pub fn forbid_inspection() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

/// Allows as many open files as the system does. The usual default of 1,024 is too few for sockets or for a store.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// SIGTERM and SIGINT, which no longer end the process once this exists.
#[derive(Debug)]
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    /// Starts to catch them. It must be called inside [`block_on`](crate::block_on).
    pub fn catch() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    /// Waits for the next.
    pub async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}
