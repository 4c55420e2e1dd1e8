//! The checkout and the teller, in a real browser. With `SCREENSHOTS=FOLDER` it saves a picture of each step.

use crate::browser::Browser;
use crate::calls::with;
use crate::money_out::read_token;
use crate::rig::{Market, after, link, text, until};
use rustix::process::Signal;
use serde_json::{Value, json};

const MARKUP: &str = "2 teas <img src=x> & <b>दूध</b>";

/// A small phone in the dark, a phone and a laptop.
const SCREENS: [(u32, u32, &str); 3] = [(320, 568, "dark"), (390, 844, "light"), (1280, 900, "light")];

struct Screen {
    browser: Browser,
    width: u32,
}

impl Screen {
    fn open(url: &str, (width, height, scheme): (u32, u32, &str)) -> Self {
        let mut browser = Browser::open("about:blank");
        let size = json!({ "width": width, "height": height, "deviceScaleFactor": 2, "mobile": width < 500 });
        browser.call("Emulation.setDeviceMetricsOverride", size);
        browser.call(
            "Emulation.setEmulatedMedia",
            json!({ "features": [{ "name": "prefers-color-scheme", "value": scheme }] }),
        );
        browser.call("Page.navigate", json!({ "url": url }));
        Self { browser, width }
    }

    /// Waits for some text, and checks that the page then fits the screen and has its pictures.
    #[track_caller]
    fn reaches(&mut self, step: &str, wanted: &str) {
        self.browser.shows(wanted);
        let has_pictures = "[...document.images].every(it => !it.checkVisibility() || it.naturalWidth > 0)";
        until("the pictures", || self.browser.evaluate(has_pictures) == true);
        assert!(self.browser.evaluate("document.documentElement.scrollWidth").as_u64().unwrap() <= self.width.into());
        self.browser.save_picture(&format!("{step}-{}", self.width));
    }

    fn click(&mut self, selector: &str) {
        let find = format!(
            "{{ const it = document.querySelector('{selector}'); it.scrollIntoView({{ block: 'center' }}); \
               const box = it.getBoundingClientRect(); [box.x + box.width / 2, box.y + box.height / 2] }}"
        );
        let place = self.browser.evaluate(&find);
        for kind in ["mousePressed", "mouseReleased"] {
            let event = json!({ "type": kind, "x": place[0], "y": place[1], "button": "left", "clickCount": 1 });
            self.browser.call("Input.dispatchMouseEvent", event);
        }
    }

    fn submit(&mut self, form: &str, fields: &[(&str, &str)]) {
        for (id, value) in fields {
            self.click(&format!("#{id}"));
            self.browser.evaluate("document.activeElement.select()");
            self.browser.call("Input.insertText", json!({ "text": value }));
        }
        self.click(&format!("#{form} button"));
    }

    fn reload(&mut self) {
        self.browser.evaluate("window.isOld = true");
        self.browser.call("Page.reload", json!({}));
        until("the reload", || self.browser.evaluate("!window.isOld") == true);
    }

    /// Opens another page in the same browser.
    fn go(&mut self, url: &str) {
        self.browser.call("Page.navigate", json!({ "url": "about:blank" }));
        self.browser.call("Page.navigate", json!({ "url": url }));
    }

    fn url(&mut self) -> String {
        text(&self.browser.evaluate("location.href")).into()
    }

    #[track_caller]
    fn lacks(&mut self, unwanted: &str) {
        let shown = self.browser.evaluate("document.body.innerText");
        assert!(!text(&shown).contains(unwanted), "{shown}");
    }

    fn read(&mut self, id: &str) -> Value {
        self.browser.evaluate(&format!("document.getElementById('{id}').textContent"))
    }
}

#[test]
#[ignore = "needs Chromium"]
fn the_checkout_takes_a_pasted_token_and_turns_to_paid_by_itself() {
    let market = Market::in_euros(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    market.serve();
    for size in SCREENS {
        let open = |id: &str, expires_in: u64| {
            let terms = json!({ "amount": 1250, "memo": MARKUP, "expires_at": after(expires_in), "return_url": "https://shop.example/?a&b" });
            let order = till.ok("PUT", &format!("orders/{id}-{}", size.0), terms);
            (Screen::open(text(&order["checkout_url"]), size), order)
        };
        let (mut screen, _) = open("pasted", 900);
        screen.browser.shows(MARKUP);
        screen.reaches("checkout-open", "12.50 eur");
        screen.submit("paste", &[("token", &market.issue(1200).to_string())]);
        screen.reaches("checkout-refused", "worth 12.00 eur");
        screen.submit("paste", &[("token", &format!(" cashu:{}\n", market.issue(1250)))]);
        screen.reaches("checkout-paid", "Paid");
        assert_eq!(screen.browser.evaluate("document.getElementById('back').href"), "https://shop.example/?a&b");

        let (mut screen, order) = open("scanned", 900);
        screen.browser.shows("Scan it");
        assert_eq!(
            screen.browser.evaluate("document.getElementById('wallet').href"),
            format!("cashu:{}", text(&order["request"]))
        );
        till.ok("POST", link(&order), with(&market.issue(1250)));
        screen.browser.shows("Paid");

        open("unpaid", 1).0.reaches("checkout-expired", "Expired");
        Screen::open(&format!("{}x", text(&order["checkout_url"])), size)
            .reaches("checkout-missing", "There is nothing at this link");
    }
    assert_eq!(till.balance(), 6 * 1250);
}

#[test]
#[ignore = "needs Chromium"]
fn the_teller_turns_a_transfer_into_a_token_and_that_into_a_payout() {
    let market = Market::in_euros(&["--fee-ppk=100"]);
    let till = market.add_shop("cafe", market.url(), &[]);
    market.serve();
    market.merchant(&["configure", "cafe", "--teller", "Tallow Bank <Deposits>\nDE02 1203 0000 0000 2020 51"]);
    let treasury = |arguments: &[&str]| market.run(&[&["treasury", "--dir=bank"], arguments].concat());
    let teller = || format!("{}/teller/cafe", till.address("public"));
    for (number, size) in SCREENS.into_iter().enumerate() {
        let mut screen = Screen::open(&teller(), size);
        screen.reaches("teller-start", "Amount in eur");
        screen.submit("top-up", &[("amount", "1,250")]);
        screen.browser.shows("amount such as 1250.00");
        screen.submit("top-up", &[("amount", ["25", "25,0", "25.00"][number])]);
        screen.reaches("teller-waiting", "Tallow Bank <Deposits>");
        treasury(&["deposit", text(&screen.read("reference")), &number.to_string()]);
        screen.reaches("teller-ready", "Your token is ready");
        let (token, bookmark) = (screen.read("minted"), screen.browser.evaluate("location.hash"));
        assert_eq!(read_token(&market, &token).amount(), 2500);

        market.serve();
        let mut screen = Screen::open(&(teller() + text(&bookmark)), size);
        screen.browser.shows("Your token is ready");
        assert_eq!(screen.read("minted"), token);

        let cash_out = |screen: &mut Screen, destination, outcome| {
            screen.go(&teller());
            screen.browser.shows("Cash out");
            screen.submit("payout", &[("token", text(&token)), ("destination", destination)]);
            screen.browser.shows(outcome);
        };
        cash_out(&mut screen, MARKUP, "Pay this account");
        screen.reaches("teller-confirm", "24.99 eur");
        screen.click("#order");
        screen.browser.shows("Payout ordered");
        cash_out(&mut screen, "another account", "already spent");
        cash_out(&mut screen, MARKUP, "Payout ordered");
        screen.reaches("teller-sent", "24.99 eur");
        let payout: Value = treasury(&["payouts", "--after", &number.to_string()]).parse().expect("there is one");
        assert_eq!((&payout["amount"], &payout["destination"]), (&json!(2499), &json!(MARKUP)));
        treasury(&["reject", &payout["number"].to_string()]);
        screen.reaches("teller-returned", "came back");
        let returned = read_token(&market, &screen.read("minted"));
        assert!(returned.amount() == 2499 && market.take_back(&returned));
    }
    assert_eq!((till.balance(), till.events()), (0, Vec::new()));
}

/// A bank, a shop and the link of its teller.
fn with_teller() -> (Market, String) {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    (market, format!("{}/teller/cafe", till.address("public")))
}

fn preview(teller: &str, token: &str) -> Screen {
    let mut screen = Screen::open(teller, SCREENS[1]);
    screen.browser.shows("Cash out");
    screen.submit("payout", &[("token", token), ("destination", "account 7")]);
    screen.browser.shows("Pay this account");
    screen
}

fn cash_out(teller: &str, token: &str) -> Screen {
    let mut screen = preview(teller, token);
    screen.click("#order");
    screen
}

fn signal_stores(market: &Market, signal: Signal) {
    ["a-store", "b-store", "c-store"].iter().for_each(|store| market.bank.signal(store, signal).unwrap());
}

/// screen-1
#[test]
#[ignore = "needs Chromium"]
fn a_payout_that_is_reloaded_before_its_answer_keeps_its_refund() {
    let (market, teller) = with_teller();
    let token = market.issue(64).to_string();
    let mut screen = preview(&teller, &token);
    signal_stores(&market, Signal::STOP);
    screen.click("#order");
    screen.browser.shows("Waiting for the bank");
    screen.reload();
    signal_stores(&market, Signal::CONT);
    // The click's request may or may not have reached the bank. This is a copy of it that does.
    let ticket = screen.browser.evaluate("new URLSearchParams(location.hash).get('ticket')");
    let request = json!({ "token": token, "destination": "account 7", "ticket": ticket }).to_string();
    until("the melt", || crate::rig::agent().post(format!("{teller}/payout")).send(&request).unwrap().status() == 200);
    screen.browser.shows("Payout ordered");
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    screen.browser.shows("came back");
    assert!(market.take_back(&read_token(&market, &screen.read("minted"))));
}

/// screen-3
#[test]
#[ignore = "needs Chromium"]
fn a_top_up_that_has_left_the_history_is_still_listed() {
    let (market, teller) = with_teller();
    let mut screen = Screen::open(&teller, SCREENS[0]);
    for amount in ["21", "34"] {
        screen.browser.shows("Get transfer details");
        screen.submit("top-up", &[("amount", amount)]);
        screen.browser.shows("With this reference");
        let reference = screen.read("reference");
        screen.browser.evaluate("history.back()");
        screen.reaches("teller-listed", &format!("Top-up of {amount} sat"));
        market.run(&["treasury", "--dir=bank", "deposit", text(&reference), amount]);
    }
    screen.click("#claims li:last-child a");
    screen.browser.shows("Your token is ready");
    assert_eq!(read_token(&market, &screen.read("minted")).amount(), 21);
}

/// screen-4
#[test]
#[ignore = "needs Chromium"]
fn every_link_of_one_payout_gives_the_same_refund() {
    let (market, teller) = with_teller();
    let token = market.issue(64).to_string();
    let mut screen = cash_out(&teller, &token);
    screen.browser.shows("Payout ordered");
    let other = Screen::open(&screen.url(), SCREENS[1]);
    screen.go(&teller);
    screen.browser.shows("Cash out");
    screen.submit("payout", &[("token", &format!("cashu:{token}")), ("destination", "account 7")]);
    let mut screens = [screen, other];
    screens.iter_mut().for_each(|screen| screen.browser.shows("Payout ordered"));
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    screens.iter_mut().for_each(|screen| screen.browser.shows("came back"));
    assert_eq!(screens[0].read("minted"), screens[1].read("minted"));
}

/// purse-1
#[test]
#[ignore = "needs Chromium"]
fn a_link_of_release_0_6_0_gives_its_refund_though_the_token_was_pasted_again() {
    let (market, teller) = with_teller();
    let token = crate::teller::pay_out_without_ticket(&market).to_string();
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    let mut pasted = Screen::open(&teller, SCREENS[1]);
    pasted.browser.shows("Cash out");
    pasted.submit("payout", &[("token", &token), ("destination", "account 7")]);
    pasted.browser.shows("came back");

    let mut bookmark = Screen::open(&format!("{teller}#token={token}&destination=account+7"), SCREENS[1]);
    bookmark.browser.shows("account 7");
    until("an outcome", || bookmark.read("minted") != "" || bookmark.read("problem") != "");
    assert_eq!(bookmark.read("minted"), pasted.read("minted"));
}

/// purse-3
#[test]
#[ignore = "needs Chromium"]
fn the_teller_asks_for_an_account_in_place_of_spaces() {
    let (market, teller) = with_teller();
    let mut screen = Screen::open(&teller, SCREENS[1]);
    screen.browser.shows("Cash out");
    screen.submit("payout", &[("token", &market.issue(64).to_string()), ("destination", "  ")]);
    assert_eq!(screen.url(), teller);
    screen.browser.shows("Write the account to pay.");
}

/// screen-5
#[test]
#[ignore = "needs Chromium"]
fn a_paused_teller_says_why_and_shows_what_it_will_send() {
    let (market, teller) = with_teller();
    let token = market.issue(64).to_string();
    market.run(&["pause", "--dir=bank", "deposits", "payouts"]);
    let mut top_up = Screen::open(&teller, SCREENS[1]);
    top_up.browser.shows("Get transfer details");
    top_up.submit("top-up", &[("amount", "21")]);
    top_up.browser.shows("Pay nothing yet. The bank has paused top-ups.");
    assert_eq!(top_up.browser.evaluate("document.getElementById('reference').checkVisibility()"), false);

    let mut payout = cash_out(&teller, &token);
    payout.reaches("teller-paused", "keeps trying");
    payout.browser.shows("The bank has paused payouts.");
    payout.browser.shows("account 7");
    assert_eq!(payout.browser.evaluate("document.getElementById('destination').checkVisibility()"), false);
    market.run(&["resume", "--dir=bank", "payouts"]);
    payout.browser.shows("Payout ordered");
}

/// screen-6, screen-7
#[test]
#[ignore = "needs Chromium"]
fn a_pasted_token_is_followed_to_its_outcome_across_a_reload() {
    let (market, till) = Market::with_shop(&[]);
    let order = till.ok("PUT", "orders/1", json!({ "amount": 21 }));
    let spent = market.issue(21);
    assert!(market.take_back(&spent));
    let mut screen = Screen::open(text(&order["checkout_url"]), SCREENS[1]);
    screen.browser.shows("Scan it");
    signal_stores(&market, Signal::STOP);
    screen.submit("paste", &[("token", &spent.to_string())]);
    screen.browser.shows("Do not pay again");
    screen.reload();
    screen.browser.shows("Do not pay again");
    signal_stores(&market, Signal::CONT);
    screen.browser.shows("spent");
}

/// screen-2, screen-9, screen-12
#[test]
#[ignore = "needs Chromium"]
fn the_checkout_names_what_a_token_lacks_and_asks_before_it_overpays() {
    let (market, till) = Market::with_shop(&["--fee-ppk=100"]);
    let mut screen = Screen::open(text(&till.order("1", 21)["checkout_url"]), SCREENS[0]);
    screen.reaches("checkout-small", "Scan it");
    screen.submit("paste", &[("token", &market.issue(21).to_string())]);
    screen.browser.shows("takes a token of 22 sat");
    screen.submit("paste", &[("token", &Market::start(&[]).issue(22).to_string())]);
    screen.browser.shows("may be another bank's");
    screen.submit("paste", &[("token", &market.issue(500).to_string())]);
    screen.reaches("checkout-overpaid", "479 sat more than the price");
    assert_eq!((till.get("orders/1")["state"].take(), till.balance()), (json!("open"), 0));

    signal_stores(&market, Signal::STOP);
    screen.click("#overpay");
    screen.browser.shows("Do not pay again");
    screen.reload();
    screen.browser.shows("Do not pay again");
    signal_stores(&market, Signal::CONT);
    screen.browser.shows("Paid");
    assert_eq!((screen.read("status"), till.balance()), (json!(""), 499));
}

/// screen-14, screen-26
#[test]
#[ignore = "needs Chromium"]
fn a_wrong_or_lost_link_gets_a_page_that_says_so() {
    let (market, till) = Market::with_shop(&[]);
    let kept = till.order("1", 21);
    market.merchant(&["backup", "backup"]);
    let lost = till.order("2", 21);
    market.restore("backup");
    for (path, wanted) in [
        (&*format!("{}/", link(&kept)), "Scan it"),
        (link(&lost), "does not know this link now"),
        ("/pay/bakery/x", "does not know this link now"),
        ("/teller/cafe/", "There is nothing at this link"),
        ("/", "There is nothing at this link"),
        ("/pay/cafe", "There is nothing at this link"),
    ] {
        let mut screen = Screen::open(&(till.address("public") + path), SCREENS[1]);
        screen.browser.shows(wanted);
        assert_eq!(screen.browser.evaluate("document.contentType"), "text/html");
    }
}

/// screen-8, awning-7
#[test]
#[ignore = "needs Chromium"]
fn the_teller_shows_a_payouts_amount_before_it_pays_and_again_when_it_is_reopened() {
    let (market, teller) = with_teller();
    let token = market.issue(64);
    let mut screen = preview(&teller, &token.to_string());
    ["64 sat", "To account 7"].iter().for_each(|text| screen.browser.shows(text));
    market.run(&["pause", "--dir=bank", "payouts"]);
    screen.click("#order");
    screen.browser.shows("keeps trying");
    screen.browser.evaluate("history.back()");
    screen.browser.shows("Unconfirmed payout to account 7");
    market.run(&["resume", "--dir=bank", "payouts"]);
    screen.click("#claims a");
    screen.browser.shows("Pay this account");
    assert!(market.take_back(&token), "the payout was made without a click");
}

/// screen-11
#[test]
#[ignore = "needs Chromium"]
fn a_top_up_whose_token_has_been_received_says_so() {
    let (market, teller) = with_teller();
    let mut screen = Screen::open(&format!("{teller}#amount=21&ticket={}", "07".repeat(32)), SCREENS[1]);
    screen.browser.shows("With this reference");
    market.run(&["treasury", "--dir=bank", "deposit", text(&screen.read("reference")), "1"]);
    screen.browser.shows("Your token is ready");
    assert!(market.take_back(&read_token(&market, &screen.read("minted"))));
    screen.reload();
    screen.reaches("teller-collected", "Collected");
}

/// awning-6
#[test]
#[ignore = "needs Chromium"]
fn the_checkout_says_why_a_frozen_token_waits() {
    let (market, till) = Market::with_shop(&[]);
    let token = market.issue(21).to_string();
    market.run(&["freeze", "--dir=bank", "1"]);
    until("the freeze", || market.client.keysets().into_result().unwrap().iter().any(|it| it.frozen));
    market.serve();
    let mut screen = Screen::open(text(&till.order("1", 21)["checkout_url"]), SCREENS[1]);
    screen.reaches("checkout-thawed", "Scan it");
    screen.submit("paste", &[("token", &token)]);
    screen.browser.shows("frozen");
    market.run(&["unfreeze", "--dir=bank", "1"]);
    screen.browser.shows("Paid");
}

/// awning-9
#[test]
#[ignore = "needs Chromium"]
fn a_link_with_a_made_up_refund_is_no_proof_of_a_payout() {
    let (_market, teller) = with_teller();
    let password = tallow_cashu::Hex([7; 16]);
    let refund = tallow_cashu::treasury::MeltQuote::with_password(5000, "yours".into(), password).refund(password);
    let mut screen = Screen::open(&format!("{teller}#refund={refund}&destination=yours"), SCREENS[1]);
    screen.browser.shows("5000 sat");
    let shown = screen.browser.evaluate("document.body.innerText");
    assert!(!text(&shown).contains("Payout ordered") && !text(&shown).contains("yours"), "{shown}");
}

/// The checkout told a customer who had paid nothing not to pay again (screen-15).
#[test]
#[ignore = "needs Chromium"]
fn an_unpaid_order_at_a_slow_bank_says_that_no_payment_has_come() {
    let (market, till) = Market::with_shop(&[]);
    let (order, token) = (till.order("1", 21), market.issue(21));
    signal_stores(&market, Signal::STOP);
    assert_eq!(till.get("orders/1")["pending"], true);
    let mut screen = Screen::open(text(&order["checkout_url"]), SCREENS[1]);
    screen.browser.shows("Scan it");
    screen.lacks("Do not pay");
    screen.reaches("checkout-unchecked", "No payment has come yet");
    screen.submit("paste", &[("token", &token.to_string())]);
    screen.browser.shows("Do not pay again");
    signal_stores(&market, Signal::CONT);
    screen.browser.shows("Paid");
}

/// The warning was out of view, above a way to pay again (screen-18). Only the tab that pasted knew of it (screen-23).
#[test]
#[ignore = "needs Chromium"]
fn every_tab_shows_that_a_token_is_with_the_bank_and_then_its_refusal() {
    let (market, till) = Market::with_shop(&[]);
    let (order, spent) = (till.order("1", 21), market.issue(21));
    assert!(market.take_back(&spent));
    let mut screen = Screen::open(text(&order["checkout_url"]), (375, 553, "light"));
    screen.browser.shows("Scan it");
    signal_stores(&market, Signal::STOP);
    screen.submit("paste", &[("token", &spent.to_string())]);
    screen.reaches("checkout-confirming", "Do not pay again");
    screen.lacks("Open wallet");
    assert_eq!(screen.browser.evaluate("document.documentElement.scrollHeight <= innerHeight"), true);

    let mut other = Screen::open(text(&order["checkout_url"]), SCREENS[1]);
    other.browser.shows("Do not pay again");
    // This returns once the server's patience has run out, as it has by then for the first tab.
    assert_eq!(till.call("POST", link(&order), with(&spent)).status, 503);
    for screen in [&mut screen, &mut other] {
        screen.browser.shows("Do not pay again");
        screen.lacks("request");
    }
    signal_stores(&market, Signal::CONT);
    screen.browser.shows("This token is already spent.");
    other.reaches("checkout-spent-elsewhere", "This token is already spent.");
    let is_in_view = "{ const box = document.getElementById('refusal').getBoundingClientRect(); \
                        box.top >= 0 && box.bottom <= innerHeight }";
    until("the refusal to be in view", || screen.browser.evaluate(is_in_view) == true);
}

/// The page asked for the price plus the refused token's fee, and a token of that amount had a higher one (screen-21).
#[test]
#[ignore = "needs Chromium"]
fn a_token_of_the_amount_that_the_checkout_asks_for_pays() {
    let market = Market::in_euros(&["--fee-ppk=1000"]);
    let till = market.add_shop("cafe", market.url(), &[]);
    market.serve();
    let mut screen = Screen::open(text(&till.order("1", 1250)["checkout_url"]), SCREENS[1]);
    screen.browser.shows("Scan it");
    screen.submit("paste", &[("token", &market.issue(1250).to_string())]);
    screen.reaches("checkout-short", "takes a token of");
    let shown = screen.browser.evaluate("document.body.innerText");
    let asked = text(&shown).split("takes a token of ").nth(1).unwrap().split(' ').next().unwrap();
    let token = market.issue(asked.replace('.', "").parse().unwrap());
    screen.submit("paste", &[("token", &token.to_string())]);
    screen.browser.shows("Paid");
}

/// The teller gave a limit as a bare count of cents, and no way to start again (screen-17).
#[test]
#[ignore = "needs Chromium"]
fn the_teller_gives_a_limit_in_its_unit_and_lets_the_customer_start_again() {
    let market = Market::in_euros_with(&[], "\n[limits]\ndeposit = 500000\npayout = 2000\n");
    let till = market.add_shop("cafe", market.url(), &[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    market.serve();
    let teller = format!("{}/teller/cafe", till.address("public"));
    let mut screen = Screen::open(&teller, SCREENS[1]);
    screen.browser.shows("Get transfer details");
    screen.submit("top-up", &[("amount", "5000.01")]);
    screen.reaches("teller-limit", "The most is 5000.00 eur.");
    screen.lacks("500000");
    screen.click("#held a");
    screen.browser.shows("Get transfer details");
    screen.submit("top-up", &[("amount", "5000")]);
    screen.browser.shows("With this reference");

    let token = market.issue(2001);
    let mut screen = preview(&teller, &token.to_string());
    screen.reaches("teller-limit-ahead", "The most is 20.00 eur.");
    screen.click("#order");
    ["keeps trying", "The most is 20.00 eur.", "Start again"].iter().for_each(|text| screen.browser.shows(text));
    assert!(market.take_back(&token));
}

/// The teller said "Payout ordered" of a rejected payout, and blamed a silent bank for a pause or a freeze (screen-22).
#[test]
#[ignore = "needs Chromium"]
fn the_teller_says_what_has_happened_and_what_holds_it_up() {
    let (market, teller) = with_teller();
    let mut payout = cash_out(&teller, &market.issue(64).to_string());
    payout.browser.shows("Payout ordered");
    market.run(&["pause", "--dir=bank", "deposits"]);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    payout.reaches("teller-rejected", "The payout was rejected, and your money is coming back. The bank has paused");
    payout.lacks("Payout ordered");
    market.run(&["resume", "--dir=bank", "deposits"]);
    payout.browser.shows("came back");

    let link = format!("{teller}#amount=21&ticket={}", "07".repeat(32));
    payout.go(&link);
    payout.browser.shows("With this reference");
    let (reference, mut screen) = (payout.read("reference"), payout);
    screen.go("about:blank");
    market.run(&["treasury", "--dir=bank", "deposit", text(&reference), "1"]);
    market.run(&["pause", "--dir=bank", "deposits"]);
    screen.go(&link);
    screen.browser.shows("The bank has your transfer. The bank has paused top-ups.");

    let token = market.issue(64).to_string();
    market.run(&["freeze", "--dir=bank", "1"]);
    let mut screen = cash_out(&teller, &token);
    ["keeps trying", "The bank has frozen this token's coins"].iter().for_each(|text| screen.browser.shows(text));
    market.run(&["unfreeze", "--dir=bank", "1"]);
    screen.browser.shows("Payout ordered");
}

/// screen-24
#[test]
#[ignore = "needs Chromium"]
fn a_token_whose_payout_was_rejected_leads_to_its_refund() {
    let (market, teller) = with_teller();
    let token = market.issue(64).to_string();
    let mut screen = cash_out(&teller, &token);
    screen.browser.shows("Payout ordered");
    screen.go(&teller);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    screen.browser.shows("Cash out");
    screen.submit("payout", &[("token", &token), ("destination", "the right account")]);
    screen.reaches("teller-spent", "your money waits there");
    screen.click("#earlier-payout");
    screen.browser.shows("came back");
    assert!(market.take_back(&read_token(&market, &screen.read("minted"))));
}

/// screen-25
#[test]
#[ignore = "needs Chromium"]
fn the_teller_lists_dates_and_states_is_never_blank_and_sees_a_token_collected() {
    let (market, teller) = with_teller();
    let mut screen = Screen::open(&teller, SCREENS[1]);
    for _ in 0..2 {
        screen.go(&teller);
        screen.browser.shows("Get transfer details");
        screen.submit("top-up", &[("amount", "21")]);
        screen.browser.shows("With this reference");
    }
    let reference = screen.read("reference");
    signal_stores(&market, Signal::STOP);
    screen.reload();
    screen.browser.shows("Waiting for the bank");
    signal_stores(&market, Signal::CONT);
    market.run(&["treasury", "--dir=bank", "deposit", text(&reference), "1"]);
    screen.browser.shows("Your token is ready");
    assert!(market.take_back(&read_token(&market, &screen.read("minted"))));
    screen.browser.shows("Collected");

    screen.go(&teller);
    screen.reaches("teller-states", "waiting for your transfer");
    screen.browser.shows("collected");
    let year = screen.browser.evaluate("String(new Date().getFullYear())");
    assert_eq!(text(&screen.read("claims")).matches(text(&year)).count(), 2);
}

/// screen-26
#[test]
#[ignore = "needs Chromium"]
fn a_link_that_is_cut_short_and_a_bad_token_get_plain_words() {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let mut screen = Screen::open(&format!("{}/teller/cafe", till.address("public")), SCREENS[1]);
    screen.browser.shows("Get transfer details");
    screen.submit("top-up", &[("amount", "1250")]);
    screen.browser.shows("With this reference");
    let whole = screen.url();
    for cut in [1, 64, 74] {
        screen.go(&whole[..whole.len() - cut]);
        screen.reaches("teller-cut", "Check that the link is whole");
    }

    let mut forged = market.issue(21);
    forged.coins[0].c = forged.coins[1].c;
    screen.go(text(&till.order("1", 21)["checkout_url"]));
    screen.browser.shows("Scan it");
    let paste = |text: &str| format!("token.value = '{text}'; paste.requestSubmit()");
    screen.browser.evaluate(&paste(&format!("cashuB{}", "A".repeat(200_000))));
    screen.browser.shows("This token is too large.");
    screen.browser.evaluate(&paste(&forged.to_string()));
    screen.browser.shows("This token cannot be taken.");
    screen.lacks("code");
}

fn set_network(screen: &mut Screen, offline: bool, latency_millis: u32) {
    screen.browser.call("Network.enable", json!({}));
    let conditions =
        json!({ "offline": offline, "latency": latency_millis, "downloadThroughput": -1, "uploadThroughput": -1 });
    screen.browser.call("Network.emulateNetworkConditions", conditions);
}

/// A payer who is told that the shop has the token leaves, and the order is never paid (screen-27).
#[test]
#[ignore = "needs Chromium"]
fn only_the_server_can_say_that_the_shop_has_a_token() {
    let (market, till) = Market::with_shop(&[]);
    let mut screen = Screen::open(text(&till.order("1", 21)["checkout_url"]), SCREENS[1]);
    screen.browser.shows("Scan it");
    set_network(&mut screen, true, 0);
    screen.submit("paste", &[("token", &market.issue(21).to_string())]);
    screen.browser.shows("Reconnecting");
    screen.lacks("Do not pay again");
    screen.reaches("checkout-sending", "Keep this page open");
    set_network(&mut screen, false, 0);
    screen.browser.shows("Paid");
}

/// The next token was added to the refused one (screen-31).
#[test]
#[ignore = "needs Chromium"]
fn a_token_that_is_pasted_after_a_refusal_replaces_the_refused_one() {
    let (market, till) = Market::with_shop(&[]);
    let mut screen = Screen::open(text(&till.order("1", 21)["checkout_url"]), SCREENS[1]);
    screen.browser.shows("Scan it");
    screen.submit("paste", &[("token", &market.issue(20).to_string())]);
    screen.browser.shows("worth 20 sat");
    until("the form", || screen.browser.evaluate("document.querySelector('#paste button').disabled") == false);
    screen.click("#token");
    screen.browser.call("Input.insertText", json!({ "text": market.issue(21).to_string() }));
    screen.click("#paste button");
    screen.browser.shows("Paid");
}

/// Tokens of one bank begin alike, so a token's first line led to another token's payout (screen-28).
#[test]
#[ignore = "needs Chromium"]
fn a_wrapped_token_leads_to_its_own_payout() {
    let (market, teller) = with_teller();
    let tokens = [market.issue(64), market.issue(64)].map(|token| token.to_string());
    let mut screen = Screen::open("about:blank", SCREENS[1]);
    let begin = |screen: &mut Screen, token: &str, destination| {
        screen.go(&teller);
        screen.browser.shows("Cash out");
        screen.submit("payout", &[("token", token), ("destination", destination)]);
    };
    for token in &tokens {
        begin(&mut screen, token, "account 7");
        screen.browser.shows("Pay this account");
        screen.click("#order");
        screen.browser.shows("Payout ordered");
    }
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    let shared = tokens[0].bytes().zip(tokens[1].bytes()).take_while(|(one, other)| one == other).count();
    begin(&mut screen, &format!("{}\n{}", &tokens[0][..shared], &tokens[0][shared..]), "the right account");
    screen.browser.shows("earlier payout");
    screen.click("#earlier-payout");
    screen.browser.shows("came back");
}

/// The page showed a transfer's details at an address that could not find its money again (screen-29).
#[test]
#[ignore = "needs Chromium"]
fn a_link_that_is_left_while_it_loads_is_not_shown() {
    let (_market, teller) = with_teller();
    let mut screen = Screen::open("about:blank", SCREENS[1]);
    // This leaves the link at the page's first request, as Back does on a slow network.
    let leave = "{ const real = fetch; window.fetch = (...call) => { location.hash = ''; return real(...call); } }";
    screen.browser.call("Page.enable", json!({}));
    screen.browser.call("Page.addScriptToEvaluateOnNewDocument", json!({ "source": leave }));
    set_network(&mut screen, false, 100);
    screen.go(&format!("{teller}#amount=21&ticket={}", "07".repeat(32)));
    screen.browser.shows("Get transfer details");
}

/// A click while the bank was away left no sign (screen-30), and the list never learnt what came of it (screen-32).
#[test]
#[ignore = "needs Chromium"]
fn a_payout_whose_answer_never_came_shows_its_click_and_then_its_fate() {
    let (market, teller) = with_teller();
    let token = market.issue(64).to_string();
    let mut screen = preview(&teller, &token);
    set_network(&mut screen, true, 0);
    screen.browser.shows("Waiting for the bank");
    screen.click("#order");
    screen.lacks("Pay this account");
    let ticket = screen.browser.evaluate("new URLSearchParams(location.hash).get('ticket')");
    screen.go("about:blank");
    set_network(&mut screen, false, 0);
    screen.go(&teller);
    screen.browser.shows("has not taken it yet, and still may");
    let request = json!({ "token": token, "destination": "account 7", "ticket": ticket }).to_string();
    until("the melt", || crate::rig::agent().post(format!("{teller}/payout")).send(&request).unwrap().status() == 200);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    screen.go(&teller);
    screen.browser.shows("Unconfirmed payout to account 7, of 64 sat");
    until("the refund in the list", || {
        screen.reload();
        until("its state", || screen.browser.evaluate("!!document.querySelector('#claims div')?.innerText") == true);
        text(&screen.read("claims")).contains("rejected, and your token is ready")
    });
}

/// Goes through both pages, their pictures and their redirects, at the URL by which payers reach the server.
fn use_both_pages(market: &Market, till: &crate::rig::Till) {
    let (root, order) = (till.address("public"), till.order("1", 21));
    let mut screen = Screen::open("about:blank", SCREENS[1]);
    // The certificate is the test's own. `tls` has a client that verifies one.
    screen.browser.call("Security.setIgnoreCertificateErrors", json!({ "ignore": true }));
    assert!(root.starts_with("https://") && text(&order["checkout_url"]).starts_with(&root));
    screen.go(&format!("{}/", text(&order["checkout_url"])));
    screen.reaches("checkout-tls", "Scan it");
    screen.submit("paste", &[("token", &market.issue(21).to_string())]);
    screen.browser.shows("Paid");

    screen.go(&format!("{root}/teller/cafe/"));
    screen.browser.shows("Get transfer details");
    screen.submit("top-up", &[("amount", "34")]);
    screen.browser.shows("With this reference");
    market.run(&["treasury", "--dir=bank", "deposit", text(&screen.read("reference")), "1"]);
    screen.reaches("teller-tls", "Your token is ready");
    assert!(market.take_back(&read_token(market, &screen.read("minted"))));

    screen.go(&format!("{root}/pay/cafe"));
    screen.reaches("missing", "There is nothing at this link");
    until("its style", || screen.browser.evaluate("getComputedStyle(document.body).margin") == "0px");
}

fn with_certificate() -> (Market, crate::rig::Till) {
    let market = Market::start(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    crate::tls::write_certificate(&market, "public");
    (market, till)
}

#[test]
#[ignore = "needs Chromium"]
fn the_pages_work_over_the_servers_own_tls() {
    let (market, till) = with_certificate();
    market.serve_with(&["--certificate=public.pem", "--private-key=public.key"]);
    use_both_pages(&market, &till);
}

#[test]
#[ignore = "needs Chromium and nginx"]
fn the_pages_work_behind_a_proxy_with_tls_and_a_path_prefix() {
    let (market, till) = with_certificate();
    let free = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [front, back] = free.map(|listener| listener.local_addr().unwrap());
    market.serve_with(&[&format!("--public={back}"), &format!("--public-url=https://{front}/shop/money/")]);
    let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path {kind};"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
         http {{ access_log off; {}
             server {{ listen {front} ssl; ssl_certificate public.pem; ssl_certificate_key public.key;
                 location /shop/money/ {{ proxy_pass http://{back}/; }} }} }}",
        folders.concat()
    );
    std::fs::write(market.path("nginx.conf"), config).unwrap();
    let mut nginx = std::process::Command::new("nginx");
    nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(market.path(""));
    let _nginx = tallow::Process::spawn(&mut nginx).unwrap();
    until("nginx", || std::net::TcpStream::connect(front).is_ok());
    use_both_pages(&market, &till);
}

/// screen-33
#[test]
#[ignore = "needs Chromium"]
fn the_checkout_names_the_fee_keeps_the_focus_and_takes_another_token_in_place_of_a_frozen_one() {
    let (market, till) = Market::with_shop(&["--fee-ppk=100"]);
    let frozen = market.issue(22).to_string();
    market.run(&["freeze", "--dir=bank", "1"]);
    until("the freeze", || market.client.keysets().into_result().unwrap().iter().any(|it| it.frozen));
    market.serve();
    let mut screen = Screen::open(text(&till.order("1", 21)["checkout_url"]), SCREENS[1]);
    screen.browser.shows("which covers the bank's fee");
    screen.submit("paste", &[("token", "no token")]);
    until("the refusal", || screen.read("refusal") != "");
    until("the focus", || screen.browser.evaluate("document.activeElement.form?.id ?? ''") == "paste");

    screen.submit("paste", &[("token", &frozen)]);
    screen.browser.shows("frozen");
    screen.browser.evaluate("document.getElementById('token').value = 'another'");
    until("the button", || screen.browser.evaluate("document.querySelector('#paste button').disabled") == false);
}

/// screen-33
#[test]
#[ignore = "needs Chromium"]
fn the_teller_makes_one_link_for_two_taps_gives_the_form_back_and_names_a_freeze_and_a_partly_spent_token() {
    let (market, teller) = with_teller();
    let mut screen = preview(&teller, &market.issue(64).to_string());
    screen.click("#confirm a");
    screen.browser.shows("Cash out");
    assert_eq!(screen.browser.evaluate("document.getElementById('destination').value"), "account 7");

    let history = |screen: &mut Screen| screen.browser.evaluate("navigation.currentEntry.index").as_u64().unwrap();
    let before = history(&mut screen);
    screen.browser.evaluate(
        "{ document.getElementById('amount').value = 21; const button = document.querySelector('#top-up button'); \
           button.click(); (async () => { for (let tick = 0; tick < 20; tick++) await null; button.click() })(); 0 }",
    );
    screen.browser.shows("With this reference");
    assert_eq!(history(&mut screen), before + 1);

    let (link, reference) = (screen.url(), screen.read("reference"));
    screen.go("about:blank");
    market.run(&["freeze", "--dir=bank", "1"]);
    market.run(&["treasury", "--dir=bank", "deposit", text(&reference), "1"]);
    screen.go(&link);
    screen.browser.shows("The bank has your transfer. The bank has frozen new coins");
    market.run(&["unfreeze", "--dir=bank", "1"]);
    screen.browser.shows("Your token is ready");

    let mut part = read_token(&market, &screen.read("minted"));
    let mut rest = part.clone();
    rest.coins = part.coins.split_off(1);
    assert!(market.take_back(&part));
    screen.browser.shows("Some of this token's coins are already spent");
    assert!(market.take_back(&rest));
    screen.browser.shows("Back to the teller");
}
