//! A bank that an earlier release was running when it was killed under load opens by starting its nodes, as after any outage.

use super::unpacked::{Call, Unpacked};
use crate::bank::{Paid, confirm_time, read_token, tallow, until};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;
use tallow_setup::BankFolder;
use tallow_wallet::{CoreSystem, serial};

pub const SEQUENCERS: [&str; 3] = ["a-sequencer", "b-sequencer", "c-sequencer"];

pub fn unpack(release: &str) -> Unpacked {
    Unpacked::new(&super::fixtures().join(format!("killed-{release}.tar.gz")))
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map(Vec::as_slice).unwrap_or_default()
}

/// Each swap that cleared before the kill, with a first output that the bank has never seen.
pub fn second_spends(record: &[Call]) -> impl Iterator<Item = String> {
    let swaps = record.iter().filter(|call| call.path == "/v1/swap" && call.status == Some(200));
    swaps.enumerate().map(|(index, call)| {
        let mut rival = json(&call.request);
        rival["outputs"][0]["B_"] = json!(serial(&format!("rival {index}")));
        rival.to_string()
    })
}

/// The same swap, with no output that the bank has seen.
fn with_new_outputs(swap: &str) -> String {
    let mut swap = json(swap);
    for output in swap["outputs"].as_array_mut().unwrap() {
        output["B_"] = json!(serial(&format!("rival of {}", output["B_"])));
    }
    swap.to_string()
}

/// The fixture's markers are of another boot, so the bank first asks about its disks. That must be all it needs.
fn answer_for_outage(bank: &Unpacked) {
    let is_held = |status: &Value| status["stoppages"].to_string().contains("the disks may be backups");
    let mut status = Value::Null;
    until("a leader, or a hold", || {
        status = serde_json::from_slice(&tallow(bank.dir(), &["status", "--json"]).stdout).unwrap_or_default();
        status["leader"].is_string() || is_held(&status)
    });
    if is_held(&status) {
        assert_eq!(json(&bank.run(&["recover", "--disks-are-current", "--json"]))["ending"], "resumed");
    }
}

/// The answer to a melt has gained two fields since 0.4.0. Every other byte must be the same.
fn as_before(call: &Call, response: &str) -> String {
    if call.path != "/v1/melt/treasury" || call.response.contains("payment_preimage") {
        return response.into();
    }
    let without = |text: String, name| text.replace(&format!(",\"{name}\":{}", json(response)[name]), "");
    ["method", "payment_preimage"].into_iter().fold(response.into(), without)
}

/// Checks that all that clients were told before the kill still stands, and settles what they were not told.
fn keeps_its_word(bank: &Unpacked) {
    answer_for_outage(bank);
    let record = Call::read(bank.dir());
    let mut spends = BTreeMap::new();
    for (index, call) in record.iter().enumerate().filter(|(_, call)| call.is_spend()) {
        let (status, response) = bank.answer(index, &call.path, &call.request);
        match call.status {
            Some(200) => assert_eq!((status, &as_before(call, &response)), (200, &call.response), "{}", call.request),
            // Code 10001 refuses a witness and not a spend, so a request that got it may since have become a retry.
            Some(400) if json(&call.response)["code"] != 10001 => {
                assert!(status == 400 || bank.cannot_tell(&response), "{status} for {}", call.request);
            }
            _ => {}
        }
        let request = json(&call.request.to_lowercase());
        let mut outputs: Vec<_> = list(&request["outputs"]).iter().map(|output| output["b_"].to_string()).collect();
        outputs.sort();
        for input in list(&request["inputs"]).iter().filter(|_| status == 200) {
            let (coin, spend) =
                ((input["id"].to_string(), input["secret"].to_string()), (request["quote"].clone(), outputs.clone()));
            assert_eq!(*spends.entry(coin).or_insert(spend.clone()), spend, "{input} was honoured twice");
        }
    }
    for (index, rival) in second_spends(&record).enumerate() {
        let (mut status, mut response) = bank.answer(index, "/v1/swap", &rival);
        if bank.cannot_tell(&response) {
            (status, response) = bank.answer(index, "/v1/swap", &with_new_outputs(&rival));
        }
        assert_eq!((status, &json(&response)["code"]), (400, &json!(11001)), "{rival}");
    }
    for (index, call) in record.iter().enumerate().filter(|(_, call)| call.path == "/v1/checkstate") {
        let (before, now) = (json(&call.response), json(&bank.answer(index, &call.path, &call.request).1));
        for (place, before) in list(&before["states"]).iter().enumerate().filter(|(_, it)| it["state"] == "SPENT") {
            for field in ["state", "spent_by", "witness", "receipt"] {
                assert_eq!(now["states"][place][field], before[field]);
            }
        }
    }
    keeps_its_payouts(bank, &record);
}

/// Each melt has one payout, under the number that the core system read before the kill, if it read one.
fn keeps_its_payouts(bank: &Unpacked, record: &[Call]) {
    let (folder, client) = (BankFolder::new(bank.dir()).unwrap(), &bank.client());
    let core = CoreSystem { client, key: &folder.treasury_key().unwrap(), bank: folder.receipt_key().unwrap() };
    let pages = record.iter().filter(|call| call.path == "/v1/treasury/payouts").map(|call| json(&call.response));
    let mut payouts: BTreeMap<_, _> =
        pages.flat_map(|page| list(&page["payouts"]).to_vec()).map(|it| (it["number"].as_u64().unwrap(), it)).collect();
    let read = *payouts.keys().last().unwrap();
    // The feed refuses to go back before the last acknowledgement, which the record may lack.
    let page = (0..=read).find_map(|after| core.payouts(after).into_result().ok()).unwrap();
    for payout in page.payouts {
        assert_eq!(*payouts.entry(payout.number).or_insert(json!(payout)), json!(payout));
    }
    let melts = record.iter().filter(|call| call.path == "/v1/melt/treasury");
    let paid = melts.filter(|call| bank.answer(0, &call.path, &call.request).0 == 200);
    let mut due: Vec<_> = paid.map(|call| json(&call.request)["quote"].to_string()).collect();
    let mut listed: Vec<_> = payouts.values().map(|payout| payout["quote"].to_string()).collect();
    due.sort();
    due.dedup();
    listed.sort();
    assert_eq!(listed, due);
}

pub fn pay(bank: &Unpacked) -> Paid {
    let client = bank.client();
    Paid::new(&client, read_token(&client, &bank.run(&["issue", "255"])).coins)
}

pub fn is_whole(bank: &mut Unpacked) {
    bank.start_all_but(&[]);
    keeps_its_word(bank);
    pay(bank).still_stands(&bank.gateways);
    // The fixture has been down since it was written. Payments do not wait for this, but a green status does.
    confirm_time(bank.dir());
    bank.run(&["status", "--wait=2min"]);
    bank.run(&["audit"]);
}

fn the_record_holds_each_kind_of_spend(release: &str) {
    let record = Call::read(unpack(release).dir());
    let cleared = |path, word| {
        record.iter().filter(|it| it.path == path && it.status == Some(200) && it.request.contains(word)).count()
    };
    assert!(cleared("/v1/swap", "") > 200 && cleared("/v1/swap", "witness") > 0);
    assert!(
        ["/v1/treasury/deposit", "/v1/mint/treasury", "/v1/melt/treasury"].iter().all(|path| cleared(path, "") > 0)
    );
    assert!(record.iter().any(|call| call.path == "/v1/swap" && call.status.is_none()));
}

fn it_opens_with_its_wallets_and_its_vault(release: &str) {
    let mut bank = unpack(release);
    is_whole(&mut bank);

    // Bob's swap was under way at the kill.
    let wallet = |name, arguments: &[&str]| bank.run(&[&["wallet", "-w", name], arguments].concat());
    // From 0.5.0 on, the gateways are in the wallet's database, where unpacking cannot move their ports.
    for name in ["alice", "bob"].into_iter().filter(|name| !bank.dir().join(name).join("line.json").exists()) {
        wallet(name, &["gateways", "--url", &bank.gateways.join(",")]);
    }
    assert!(wallet("bob", &["receive", "--file", "token.txt"]).starts_with("cleared: 21 sat"));
    assert!(wallet("alice", &["settle", "invoice.txt"]).starts_with("taken: 21"));
    let rest = wallet("alice", &["send", "979", "--order=new"]);
    wallet("bob", &["receive", rest.trim()]);
    assert!(wallet("bob", &["balance"]).contains("1000 sat"));

    for command in [&["bundles"][..], &["rotate", "seed"], &["rotate", "certificates"]] {
        bank.run(command);
    }
    is_whole(&mut bank);
}

fn it_opens_after_a_power_cut(release: &str) {
    let mut bank = unpack(release);
    bank.cut_power();
    is_whole(&mut bank);
}

fn it_waits_for_no_dead_store_or_signer(release: &str) {
    // The first store is the furthest ahead, and the last the furthest behind.
    for (dead, is_power_cut) in [(["a-store", "b-signer"], true), (["c-store", "c-signer"], false)] {
        let mut bank = unpack(release);
        if is_power_cut {
            bank.cut_power();
        }
        bank.start_all_but(&dead);
        keeps_its_word(&bank);
        let paid = pay(&bank);
        is_whole(&mut bank);
        paid.still_stands(&bank.gateways);
    }
}

fn it_opens_though_sequencers_are_killed_as_they_start(release: &str) {
    let mut bank = unpack(release);
    for round in 0..18 {
        bank.start_all_but(&[]);
        sleep(Duration::from_millis(2 * round * round));
        // The round's bits go through every set of the three.
        (0..3).filter(|bit| (round % 7 + 1) >> bit & 1 == 1).for_each(|bit| bank.kill(SEQUENCERS[bit]));
    }
    is_whole(&mut bank);
}

for_each_release!(
    the_record_holds_each_kind_of_spend,
    it_waits_for_no_dead_store_or_signer,
    it_opens_with_its_wallets_and_its_vault,
    it_opens_after_a_power_cut,
    it_opens_though_sequencers_are_killed_as_they_start
);
