//! Replacing the program of a process that has other threads. The test runs its own program again for that.

use std::process::{Command, Stdio};
use tallow_runtime::process::{abort_on_panic, exec};

const LEFT: &str = "TALLOW_TEST_SWITCHES_LEFT";

fn again(left: u32) -> Command {
    let mut command = Command::new(std::env::current_exe().expect("the test has a path"));
    command.env(LEFT, left.to_string()).stdout(Stdio::null());
    command
}

/// exec-1
#[test]
fn a_thread_that_cannot_start_during_a_switch_does_not_end_the_process() {
    let Ok(left) = std::env::var(LEFT) else {
        let status = again(200).status().unwrap();
        return assert!(status.success(), "a switch ended with {status}");
    };
    if let Some(left) = left.parse::<u32>().unwrap().checked_sub(1) {
        abort_on_panic();
        let (started, first) = std::sync::mpsc::channel();
        std::thread::spawn(move || while started.send(std::thread::spawn(|| ()).join()).is_ok() {});
        first.recv().unwrap().unwrap();
        panic!("{}", exec(&mut again(left)));
    }
}
