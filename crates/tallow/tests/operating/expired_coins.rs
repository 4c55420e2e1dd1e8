//! A stock wallet that has slept until some of its coins expired.

use crate::bank::{exchange, read_token, tallow, until};
use crate::clocks::Clocks;
use std::time::{Duration, SystemTime};
use tallow_cashu::Code;
use tallow_wallet::Outcome;

#[test]
#[ignore = "known bug: shop-10"]
#[should_panic(expected = "Nutshell paid with expired coins")]
fn nutshell_pays_with_good_coins_though_it_has_expired_ones() {
    let (clocks, home) = (Clocks::new(), tempfile::TempDir::new().unwrap());
    let bank = clocks.start(&["--epoch=1day", "--spendable=2days"]);
    let (client, url) = (bank.client(), bank.gateways().remove(0));
    let nutshell = |arguments: &[&str]| crate::nutshell::run(&url, home.path(), arguments, "");
    let receive = |amount| assert!(nutshell(&["receive", bank.run(&["issue", amount]).trim()]).contains("Received"));
    receive("100");
    let old = client.active_keyset().into_result().unwrap().info.id;

    let slept = Duration::from_hours(5 * 24);
    clocks.set(&bank.nodes().into_iter().map(|node| node.name).collect::<Vec<_>>(), slept.as_secs().cast_signed());
    until("the time to be confirmed", || {
        let time = humantime::format_rfc3339(SystemTime::now() + slept).to_string();
        tallow(bank.dir(), &["confirm-time", &time]).status.success()
    });
    for url in bank.gateways() {
        let client = tallow_wallet::Client::new(&[url], None).unwrap();
        until("a new keyset", || client.active_keyset().into_result().is_ok_and(|keyset| keyset.info.id != old));
    }
    clocks.set(&["dev"], slept.as_secs().cast_signed());
    receive("4096");

    let printed = nutshell(&["send", "100"]);
    let token = read_token(&client, printed.split_inclusive('\n').find(|line| line.starts_with("cashu")).unwrap());
    let paid = exchange(&client, &token.coins);
    assert!(!matches!(&paid, Outcome::Refused(it) if it.is(Code::KeysetExpired)), "Nutshell paid with expired coins");
    paid.into_result().unwrap();
}
