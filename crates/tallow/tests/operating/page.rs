//! The status page, in a real browser.

use crate::bank::{Bank, TALLOW, succeed, until};
use crate::browser::Browser;
use rustix::process::Signal;
use std::process::{Command, Stdio};
use tallow::Process;
use tempfile::TempDir;

#[test]
#[ignore = "needs Chromium"]
fn the_page_follows_the_bank_and_shows_text_as_text() {
    const NAME: &str = "<b>Bank</b> & <img src=x>";
    let (model, scratch) = (Bank::start(&[]), TempDir::new().unwrap());
    let plan = std::fs::read_to_string(model.dir().join("bank.toml")).unwrap().replace("Tallow dev bank", NAME);
    drop(model);
    std::fs::write(scratch.path().join("bank.toml"), plan).unwrap();
    succeed(scratch.path(), &["init"]);
    ["machines/a", "machines/b", "machines/c"].iter().for_each(|it| _ = succeed(scratch.path(), &["format", it]));
    let mut bank = Bank::start_in(scratch, &["--no-restart"]);

    let [port] = crate::bank::free_ports();
    let mut command = Command::new(TALLOW);
    command.args(["status", &format!("--web=127.0.0.1:{port}")]).current_dir(bank.dir()).stdout(Stdio::null());
    let _server = Process::spawn(&mut command).unwrap();
    until("the page", || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());

    let mut browser = Browser::open(&format!("http://127.0.0.1:{port}/"));
    browser.shows("All is well");
    browser.shows(NAME);
    bank.issue((1 << 53) + 1);
    browser.shows("9,007,199,254,740,993 sat");
    bank.under_load(&bank.gateways(), || {
        for plot in ["payments_per_second", "p99_millis"] {
            let is_drawn = format!("parseFloat(document.querySelector('.{plot} b').innerText) > 0 && document.querySelector('.{plot} path').getTotalLength() > 0");
            until(plot, || browser.evaluate(&is_drawn) == true);
        }
    });
    let phone = serde_json::json!({ "width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": true });
    browser.call("Emulation.setDeviceMetricsOverride", phone);
    until("the page to fit a phone", || browser.evaluate("document.documentElement.scrollWidth") == 360);
    bank.end("c-sequencer", Signal::KILL);
    browser.shows("The bank has no zone to spare");
    browser.shows("Without it: no majority of sequencers");
    bank.stop();
    browser.shows("No answer");
}
