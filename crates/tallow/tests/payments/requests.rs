//! `pay` for the payment requests of payees that answer in chosen ways.

use crate::link;
use crate::town::Town;
use crate::user::User;
use std::sync::{Arc, Mutex};
use tallow_cashu::request::{PaymentRequest, Transport};
use tallow_wallet::orders::{Key, MAIN, Wallet, payment_id};

const REFUSAL: &str = r#"{"detail":"spent"}"#;

/// A server that gives one answer to every post, and never swaps the coins.
struct Payee {
    url: String,
    answer: Arc<Mutex<(u16, Vec<u8>)>>,
}

impl Payee {
    fn start(town: &Town) -> Self {
        let answer = Arc::new(Mutex::new((200, Vec::new())));
        let shared = Arc::clone(&answer);
        Self { url: link::proxy_with(&town.url, move |_| Some(shared.lock().unwrap().clone())), answer }
    }

    fn answer(&self, status: u16, body: &str) {
        *self.answer.lock().unwrap() = (status, body.into());
    }

    fn request(&self, id: Option<&str>, tags: &[[&str; 2]]) -> String {
        let tags = tags.iter().map(|tag| tag.map(String::from).into()).collect();
        let transports = vec![Transport::post(&self.url, tags)];
        PaymentRequest { id: id.map(String::from), single_use: id.map(|_| true), transports, ..tip_jar() }.to_string()
    }
}

fn tip_jar() -> PaymentRequest {
    PaymentRequest { amount: Some(21), unit: Some("sat".into()), ..PaymentRequest::default() }
}

fn token_for(payer: &User, request: &str) -> String {
    let key = Key::Out(payment_id(&request.parse().unwrap(), None));
    let disk = tallow_disk::OsDisk::new(&payer.folder).unwrap();
    let token = Wallet::open(&disk, tallow_wallet::random()).unwrap().with_shop(MAIN, |shop| shop.token(key));
    token.unwrap().unwrap().to_string()
}

/// pocket-8
#[test]
fn a_payment_that_was_accepted_is_not_posted_again() {
    let town = Town::start(&[]);
    let (ann, payee) = (town.user("ann"), Payee::start(&town));
    let bill = payee.request(Some("bill"), &[]);
    ann.ok(&["pay", &bill]);
    payee.answer(409, REFUSAL);
    assert_eq!(ann.ok(&["pay", &bill]), "paid: 21 sat");
    town.user("shop").ok(&["receive", &token_for(&ann, &bill)]);
}

/// pocket-9
#[test]
fn a_payment_that_was_taken_back_is_not_called_paid() {
    let town = Town::start(&[]);
    let (ann, jar) = (town.user("ann"), Payee::start(&town).request(None, &[]));
    assert_eq!(["pay", "pay", "settle", "pay"].map(|command| ann.once(&[command, &jar]).status), [0, 5, 0, 3]);
}

/// pocket-30
#[test]
fn a_collected_token_does_not_pay_a_reusable_request_again() {
    let town = Town::start(&[]);
    let (ann, jar) = (town.user("ann"), tip_jar().to_string());
    town.user("shop").ok(&["receive", &ann.ok(&["pay", &jar])]);
    ann.ok(&["balance"]);
    assert_eq!(ann.once(&["pay", &jar]).status, 5);
}

/// pocket-24, spec-5
#[test]
fn a_redirect_or_a_proxys_page_is_no_refusal() {
    let town = Town::start(&[]);
    let (ann, payee) = (town.user("ann"), Payee::start(&town));
    let bill = payee.request(Some("bill"), &[]);
    for (status, body) in [(303, ""), (307, "{}"), (404, "<h1>Not Found</h1>"), (403, "403")] {
        payee.answer(status, body);
        assert_eq!(ann.once(&["pay", &bill]).status, 4, "{status}");
    }
    payee.answer(200, "");
    assert_eq!(ann.ok(&["pay", &bill]), "paid: 21 sat");
}

/// basket-3
#[test]
fn a_refused_payment_that_a_thief_has_spent_is_no_success() {
    let town = Town::start(&[]);
    let (ann, thief, payee) = (town.user("ann"), town.user("thief"), Payee::start(&town));
    let keys = town.user("shop").json(&["keys"]);
    let marked = payee.request(Some("marked"), &[["mark", keys["wallet"].as_str().unwrap()]]);
    // Only a payee that marks its swaps can be told from a thief.
    let [plain, reusable] = [Some("plain"), None].map(|id| payee.request(id, &[]));
    for (bill, status, state) in [(marked, 3, "refused"), (plain, 1, "untraced"), (reusable, 1, "untraced")] {
        payee.answer(502, "");
        while !ann.once(&["pay", &bill, "--patience=1s"]).remarks.contains("HTTP 502") {}
        thief.ok(&["receive", &token_for(&ann, &bill)]);
        payee.answer(409, REFUSAL);
        let reply = ann.once(&["pay", &bill, "--json"]);
        assert!(reply.status == status && reply.out.contains(&format!(r#""state":"{state}""#)), "{reply:?}");
    }
}

/// pocket-39
#[test]
fn a_slow_payee_gets_no_more_than_the_payers_patience() {
    let town = Town::start(&[]);
    let url = link::proxy_with(&town.url, |_| {
        std::thread::sleep(std::time::Duration::from_secs(15));
        Some((200, Vec::new()))
    });
    let bill = PaymentRequest { transports: vec![Transport::post(&url, Vec::new())], ..tip_jar() };
    assert_eq!(town.user("ann").once(&["pay", &bill.to_string(), "--patience=3s"]).status, 4);
}

/// pocket-27
#[test]
fn a_request_with_a_huge_memo_is_neither_paid_nor_printed() {
    let town = Town::start(&[]);
    let bill = PaymentRequest { description: Some("x".repeat(20_000)), ..tip_jar() };
    let reply = town.user("ann").once(&["pay", &bill.to_string()]);
    assert!(reply.status == 1 && reply.remarks.len() < 200, "status {}", reply.status);
}

/// spec-13
#[test]
fn another_payees_tag_does_not_lower_the_price() {
    let town = Town::start(&[]);
    let bill = Payee::start(&town).request(Some("bill"), &[["price", "5"]]);
    assert_eq!(town.user("ann").ok(&["pay", &bill]), "paid: 21 sat");
}

/// field-7, spec-14
#[test]
fn a_request_is_found_in_a_link_or_a_message() {
    let town = Town::start(&[]);
    let (ann, payee) = (town.user("ann"), Payee::start(&town));
    let [bill, other] = ["bill", "other"].map(|id| payee.request(Some(id), &[]));
    let compact = bill.parse::<PaymentRequest>().unwrap().to_compact().unwrap();
    for text in [bill.clone(), compact.to_lowercase(), compact.to_uppercase()] {
        let (start, end) = text.split_at(40);
        for form in [
            format!("CASHU:{text}"),
            format!("bitcoin:?creq={text}&label=Cafe"),
            format!("Please pay \"{text}\"."),
            format!("{text} by Friday"),
            format!("> {start}\r\n> {end}\r\n> Regards"),
        ] {
            assert_eq!(ann.ok(&["pay", &form]), "paid: 21 sat");
        }
    }
    assert_eq!(ann.once(&["pay", &format!("{other} or {bill}")]).status, 1);
    assert_eq!(ann.json(&["balance"])["available"], 79);
}

/// satchel-4
#[test]
fn a_restored_wallet_asks_for_the_id_that_paid_a_reusable_request() {
    let town = Town::start(&[]);
    let jar = tip_jar().to_string();
    town.user("ann").ok(&["pay", &jar, "--order=1"]);
    let reply = town.restored("ann").once(&["settle", &jar]);
    assert!(reply.status == 1 && reply.remarks.contains("--order, so give that id"), "{reply:?}");
}

#[test]
#[ignore = "known bug: field-23"]
#[should_panic(expected = "the payee was offered only the old payload")]
fn a_payee_that_refuses_the_old_payload_is_offered_the_new_one() {
    let (town, posts) = (Town::start(&[]), Arc::new(Mutex::new(0)));
    let (ann, counter) = (town.user("ann"), Arc::clone(&posts));
    let url = link::proxy_with(&town.url, move |_| {
        *counter.lock().unwrap() += 1;
        Some((400, br#"{"detail":"the payload has no token"}"#.into()))
    });
    ann.once(&[
        "pay",
        &PaymentRequest { transports: vec![Transport::post(&url, Vec::new())], ..tip_jar() }.to_string(),
    ]);
    assert!(*posts.lock().unwrap() > 1, "the payee was offered only the old payload");
}
