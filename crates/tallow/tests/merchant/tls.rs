//! TLS on the merchant's ports (kc-14).

use crate::rig::{Market, PROGRAM, text, until};
use serde_json::Value;
use std::process::Command;
use std::time::Duration;
use tallow_wallet::Client;

/// Writes `NAME.pem` and `NAME.key`. The certificate is its own authority.
pub fn write_certificate(market: &Market, name: &str) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into(), "localhost".into()]).unwrap();
    std::fs::write(market.path(&format!("{name}.pem")), made.cert.pem()).unwrap();
    std::fs::write(market.path(&format!("{name}.key")), made.signing_key.serialize_pem()).unwrap();
}

/// The status of a new connection that trusts only `NAME.pem`.
fn status(market: &Market, url: &str, name: &str) -> Option<u16> {
    let client = Client::direct(&[url.into()], Some(&market.path(&format!("{name}.pem")))).unwrap();
    client.attempt("/shops/cafe", None, Duration::from_secs(10)).ok().map(|(status, _)| status)
}

#[test]
fn a_wallet_pays_over_tls_and_each_port_has_its_own_certificate() {
    let market = Market::start(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    ["public", "api"].iter().for_each(|name| write_certificate(&market, name));
    let public = ["--certificate=public.pem", "--private-key=public.key"];
    market.serve_with(&public);
    let order = till.order("1", 21);
    assert!(text(&order["checkout_url"]).starts_with("https://127.0.0.1:"));
    market.run(&["wallet", "-w", "alice", "init", "--url", market.url()]);
    market.run(&["wallet", "-w", "alice", "receive", &market.issue(100).to_string()]);
    let mut pay = Command::new(PROGRAM);
    pay.args(["wallet", "-w", "alice", "pay", text(&order["request"])]).current_dir(market.path(""));
    let output = pay.env("SSL_CERT_FILE", market.path("public.pem")).output().unwrap();
    assert!(output.status.success() && till.get("orders/1")["state"] == "paid", "{output:?}");

    market.serve_with(&[&public[..], &["--api-certificate=api.pem", "--api-private-key=api.key"]].concat());
    let [api, public] = ["api", "public"].map(|port| till.address(port));
    assert_eq!([status(&market, &api, "api"), status(&market, &public, "public")], [Some(401), Some(404)]);
    assert_eq!([status(&market, &api, "public"), status(&market, &api.replace("https", "http"), "api")], [None; 2]);
}

#[test]
fn a_renewed_certificate_is_served_once_both_of_its_files_are_there() {
    let market = Market::start(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    ["old", "new"].iter().for_each(|name| write_certificate(&market, name));
    let install = |name: &str, kind: &str| {
        std::fs::copy(market.path(&format!("{name}.{kind}")), market.path(&format!("live.{kind}"))).unwrap();
    };
    ["pem", "key"].iter().for_each(|kind| install("old", kind));
    market.serve_with(&["--certificate=live.pem", "--private-key=live.key"]);
    install("new", "pem");
    until("a warning", || {
        std::fs::read_to_string(market.path("merchant.log")).unwrap().contains("earlier certificate")
    });
    assert_eq!(status(&market, &till.address("public"), "old"), Some(404));
    install("new", "key");
    until("the new certificate", || status(&market, &till.address("public"), "new").is_some());
}

#[test]
fn plain_http_is_refused_off_loopback_unless_a_proxy_is_declared_and_so_are_bad_files() {
    let market = Market::start(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    ["one", "other"].iter().for_each(|name| write_certificate(&market, name));
    for (flags, why) in [
        ("--public=0.0.0.0:0", "give --certificate"),
        ("--public=0.0.0.0:0 --public-url=http://pay.example", "give --certificate"),
        ("--listen=0.0.0.0:0 --certificate=one.pem --private-key=one.key", "give --api-certificate"),
        ("--listen=0.0.0.0:0 --public-url=https://pay.example", "give --api-certificate"),
        ("--certificate=one.pem", "--private-key"),
        ("--certificate=none.pem --private-key=one.key", "none.pem"),
        ("--certificate=one.key --private-key=one.key", "holds no PEM certificate"),
        ("--certificate=one.pem --private-key=one.pem", "holds no unencrypted PEM private key"),
        ("--certificate=one.pem --private-key=other.key", "cannot use"),
    ] {
        let mut serve = market.serve_command(Command::new(PROGRAM), &Vec::from_iter(flags.split(' ')));
        let output = serve.output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(why), "{output:?}");
    }
    market.serve_with(&["--public=0.0.0.0:0", "--public-url=https://pay.example"]);
    market.serve_with(&["--public=0.0.0.0:0", "--certificate=one.pem", "--private-key=one.key"]);
    assert_eq!(status(&market, &till.address("public"), "one"), Some(404));
    market.serve_with(&["--public=0.0.0.0:0", "--listen=0.0.0.0:0", "--behind-proxy"]);
    till.ok("GET", "", Value::Null);
}
