//! The status page, in a real browser.

use crate::bank::{Bank, PATIENCE, TALLOW, succeed, until};
use crate::browser::Browser;
use rustix::process::Signal;
use serde_json::Value;
use std::process::{Command, Stdio};
use tallow::Process;
use tallow_wallet::Client;
use tempfile::TempDir;

pub fn serve(bank: &Bank) -> (Process, String) {
    let [port] = crate::bank::free_ports();
    let mut command = Command::new(TALLOW);
    command.args(["status", &format!("--web=127.0.0.1:{port}")]).current_dir(bank.dir()).stdout(Stdio::null());
    let server = Process::spawn(&mut command).unwrap();
    until("the page", || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());
    (server, format!("http://127.0.0.1:{port}"))
}

#[test]
fn the_pages_server_counts_payments_and_fails_none() {
    let bank = Bank::start(&[]);
    let (_server, url) = serve(&bank);
    let client = Client::new(&[url], None).unwrap().with_patience(PATIENCE);
    bank.under_load(&bank.gateways(), || {
        until("a point with payments", || {
            let shown = client.call::<Value>("/status.json", None).into_result().unwrap();
            shown["traffic"].as_array().unwrap().iter().any(|point| point["payments_per_second"].as_f64() > Some(0.0))
        });
    });
}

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

    let (_server, url) = serve(&bank);
    let mut browser = Browser::open(&url);
    browser.shows("The bank would survive losing any one zone");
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

/// screen-10, screen-13
#[test]
#[ignore = "needs Chromium"]
fn the_page_names_a_pause_and_a_missing_archive_and_does_not_blame_the_bank_for_its_own_server() {
    let bank = Bank::start(&[]);
    let (mut server, url) = serve(&bank);
    let mut browser = Browser::open(&url);
    browser.shows("would survive losing any one zone");
    let shown = browser.evaluate("document.body.innerText").to_string();
    assert!(shown.contains("There is no archive") && !shown.contains("All is well"), "{shown}");
    succeed(bank.dir(), &["pause", "payouts"]);
    browser.shows("The bank has paused payouts");
    server.signal(Signal::STOP).unwrap();
    browser.shows("Not known");
    server.signal(Signal::CONT).unwrap();
}

/// A fault of a node must not hide a pause (screen-16), and frozen money must not pass for a sound bank (screen-20).
#[test]
#[ignore = "needs Chromium"]
fn the_page_names_frozen_money_and_a_pause_whatever_else_is_wrong() {
    const FROZEN: &str = "Nobody can spend 700 sat in frozen keysets";
    let bank = Bank::start(&["--no-restart"]);
    bank.issue(700);
    bank.run(&["freeze", "1"]);
    bank.run(&["rotate", "seed"]);
    bank.run(&["issue", "1", "--order=after"]);
    let (_server, url) = serve(&bank);
    let mut browser = Browser::open(&url);
    browser.shows("Some money cannot move");
    browser.shows(FROZEN);
    assert!(bank.run(&["status", "--wait=60s"]).contains(FROZEN));

    bank.run(&["pause", "deposits"]);
    bank.end("c-signer", Signal::KILL);
    until("the fault", || browser.evaluate("document.querySelectorAll('.node .down').length") == 1);
    browser.shows("The bank has paused deposits");
    browser.save_picture("status-restricted");
}

/// screen-42, screen-43
#[test]
#[ignore = "needs Chromium"]
fn the_page_calls_no_zone_sound_in_a_stopped_bank_and_shows_no_old_or_leaderless_report_as_current() {
    let bank = Bank::start(&["--no-restart"]);
    bank.issue(700);
    let (_server, url) = serve(&bank);
    let mut browser = Browser::open(&url);
    browser.shows("The other zones have all that a payment needs");
    bank.run(&["freeze", "1"]);
    browser.shows("with this zone or without it");

    // The page gets one report again and again, as from a server that waits for a bank which hangs.
    browser.evaluate(
        "{ const real = fetch; let kept; window.fetch = async (...terms) => { \
             const reply = await real(...terms); \
             if (reply.ok) kept ??= JSON.stringify({ ...await reply.json(), leader: null }); \
             return kept ? new Response(kept) : reply }; 0 }",
    );
    until("no total", || browser.evaluate("document.querySelector('#figures dd').innerText") == "not known yet");
    browser.shows("The bank is slow to answer");
}
