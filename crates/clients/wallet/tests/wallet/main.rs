//! Payments between wallets, one awkward case at a time.

#![cfg(test)]

mod bank;
mod copies;
mod expiry;
mod histories;
mod hostile;
mod large_locks;
mod locks;
mod marks;
mod old_payers;
mod overlaid;
mod paid_once;
mod proxies;
mod repeats;
mod restoring;
mod rotation;
mod selection;
mod stuck;
mod twins;
mod unfinished;

use bank::{Bank, LIFE};
use tallow_cashu::token::Token;
use tallow_cashu::{Code, Hex};
use tallow_disk::SimDisk;
use tallow_wallet::{Answer, Call, Closing, Error, Evidence, Finding, Forged, GAP, Id, Invoice, Origin, Outcome};
use tallow_wallet::{Request, Seed, Settings, Standing, Wallet, random};

struct User {
    disk: SimDisk,
    wallet: Wallet,
    /// By how many seconds its clock is ahead of the bank's.
    skew: i64,
}

fn settings(bank: &Bank, seed: u8) -> Settings {
    Settings { mint: "bank".into(), unit: "sat".into(), receipt_key: bank.key(), seed: Seed(Hex([seed; 64])) }
}

impl User {
    fn start(bank: &mut Bank, disk: SimDisk, open: impl FnOnce(&SimDisk) -> Result<Wallet, Error>) -> Self {
        let mut user = Self { wallet: open(&disk).unwrap(), disk, skew: 0 };
        user.work(bank).unwrap();
        user
    }

    fn create(bank: &mut Bank, seed: u8) -> Self {
        let settings = settings(bank, seed);
        Self::start(bank, SimDisk::new(seed.into()), |disk| Wallet::create(disk.mount(), &settings, random()))
    }

    fn restore(bank: &mut Bank, seed: u8, origin: Origin, gap: u64) -> Self {
        let settings = settings(bank, seed);
        Self::start(bank, SimDisk::new(0), |disk| Wallet::restore(disk.mount(), &settings, origin, gap, random()))
    }

    /// A snapshot of its folder, opened by a wallet that is not told so.
    fn copy(&self, bank: &mut Bank) -> Self {
        Self::start(bank, self.copy_of_disk(), |disk| Wallet::open(disk.mount(), random()))
    }

    fn copy_of_disk(&self) -> SimDisk {
        let disk = SimDisk::new(0);
        copy_files(&self.disk, &disk);
        disk
    }

    /// Answers the wallet's requests until it has none, or only those that the bank leaves in doubt.
    fn work(&mut self, bank: &mut Bank) -> Result<(), Error> {
        loop {
            let mut moved = false;
            for request in self.wallet.requests()? {
                let now = bank.now.saturating_add_signed(self.skew);
                moved |= self.wallet.handle(request.ticket, bank.answer(&request.call), now)?.is_none();
            }
            if !moved {
                return Ok(());
            }
        }
    }

    /// Answers all of the wallet's requests but one, whose reply is late.
    fn work_but_for(&mut self, bank: &mut Bank, late: &Request) {
        while let Some(request) = self.wallet.requests().unwrap().into_iter().find(|request| request != late) {
            self.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
        }
    }

    /// Answers the wallet's requests until it asks for a swap, and returns that.
    fn next_swap(&mut self, bank: &mut Bank) -> Request {
        loop {
            let request = self.wallet.requests().unwrap().remove(0);
            if matches!(request.call, Call::Swap(_)) {
                return request;
            }
            self.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
        }
    }

    /// Does what every command does first.
    fn catch_up(&mut self, bank: &mut Bank) {
        self.restart(bank);
        self.wallet.refresh().unwrap();
        self.work(bank).unwrap();
    }

    /// Makes the bank one of 0.3.0, at which an invoice that is out of reach has random outputs.
    fn without_marks(&mut self, bank: &mut Bank) {
        bank.keeps_marks = false;
        self.restart(bank);
    }

    /// An invoice as 0.3.0 wrote it, at a bank that has been upgraded since.
    fn old_invoice(&mut self, bank: &mut Bank, amount: u64, lock_seconds: Option<u32>) -> Invoice {
        self.without_marks(bank);
        let invoice = self.wallet.invoice(amount, None, lock_seconds).unwrap();
        bank.keeps_marks = true;
        self.restart(bank);
        invoice
    }

    fn fund(&mut self, bank: &mut Bank, amount: u64) {
        let token = bank.issue(amount);
        assert!(matches!(self.receive(bank, &token).unwrap(), Closing::Cleared { .. }));
    }

    fn send(&mut self, bank: &mut Bank, amount: u64) -> (Id, Token) {
        let id = self.wallet.send(amount).unwrap();
        let Standing::Handed(token) = self.finish(bank, id).unwrap() else { panic!("no token") };
        (id, token)
    }

    fn restart(&mut self, bank: &mut Bank) {
        self.disk.crash();
        self.wallet = Wallet::open(self.disk.mount(), random()).unwrap();
        self.work(bank).unwrap();
    }

    fn finish(&mut self, bank: &mut Bank, id: Id) -> Result<Standing, Error> {
        self.work(bank)?;
        Ok(self.wallet.standing(id)?.unwrap())
    }

    fn pay(&mut self, bank: &mut Bank, invoice: &Invoice) -> Result<Token, Error> {
        let id = self.wallet.pay(invoice)?;
        let Standing::Handed(token) = self.finish(bank, id)? else { panic!("no token") };
        Ok(token.to_string().parse().unwrap())
    }

    fn receive(&mut self, bank: &mut Bank, token: &Token) -> Result<Closing, Error> {
        let id = self.wallet.receive(token)?;
        self.finish(bank, id).map(closed)
    }

    fn settle(&mut self, bank: &mut Bank, id: Id) -> Result<Closing, Error> {
        self.wallet.settle(id)?;
        self.finish(bank, id).map(closed)
    }

    fn available(&self) -> u128 {
        self.wallet.balance().available
    }
}

fn copy_files(from: &SimDisk, to: &SimDisk) {
    let (from, to) = (from.mount(), to.mount());
    for name in from.list().unwrap() {
        to.replace(&name, &from.open(&name).unwrap().read_all().unwrap()).unwrap();
    }
}

fn closed(standing: Standing) -> Closing {
    let Standing::Closed(closing) = standing else { panic!("still {standing:?}") };
    closing
}

fn evidence(closing: Closing) -> Evidence {
    let (Closing::Taken { evidence, .. } | Closing::Refused { evidence, .. }) = closing else { panic!("{closing:?}") };
    evidence
}

fn is_refused(closing: &Closing, code: Code) -> bool {
    matches!(closing, Closing::Refused { refusal, .. } if refusal.is(code))
}

/// A bank, a payer who was given 1,000, and a payee.
fn world(fee_ppk: u64) -> (Bank, User, User) {
    let mut bank = Bank::new(fee_ppk);
    let [mut payer, payee] = [1, 2].map(|seed| User::create(&mut bank, seed));
    let token = bank.issue(1000);
    payer.receive(&mut bank, &token).unwrap();
    (bank, payer, payee)
}

/// The same, once the payer has made a token for an invoice of 21.
fn paid(lock_seconds: Option<u32>) -> (Bank, User, User, Id, Token) {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, lock_seconds).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    (bank, payer, payee, invoice.id(), token)
}

#[test]
fn the_payer_recognises_the_invoices_spend_and_pays_the_fee() {
    for fee_ppk in [0, 700] {
        let (mut bank, mut payer, mut payee) = world(fee_ppk);
        let invoice = payee.wallet.invoice(21, None, None).unwrap();
        let mut token = payer.pay(&mut bank, &invoice).unwrap();
        assert_eq!(payer.pay(&mut bank, &invoice).unwrap(), token);
        for _ in 0..2 {
            assert_eq!(payee.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
            token.coins.reverse();
        }
        assert_eq!(payee.available(), 21);
        let finding = evidence(payer.settle(&mut bank, invoice.id()).unwrap()).verify(&bank.key());
        assert_eq!(finding, Ok(Finding { by_invoice: true, to_payee: token.amount(), ..Finding::default() }));
        assert!(payer.wallet.balance().unsettled.is_empty());
    }
}

#[test]
fn a_token_that_vanished_comes_back_and_is_void_if_it_turns_up() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Closing::Back { amount: 21 });
    assert!(is_refused(&payee.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
    assert_eq!([payer.available(), payee.available()], [1000, 0]);
}

#[test]
fn unspent_is_not_an_answer() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    payer.wallet.settle(id).unwrap();
    let status = payer.wallet.requests().unwrap().remove(0);
    let unspent = bank.answer(&status.call);
    payee.receive(&mut bank, &token).unwrap();
    for _ in 0..2 {
        payer.wallet.handle(status.ticket, unspent.clone(), bank.now).unwrap();
    }
    assert!(evidence(closed(payer.finish(&mut bank, id).unwrap())).finding().by_invoice);
    assert_eq!(payer.available(), 979);
}

#[test]
fn a_thief_of_one_coin_is_told_from_the_payee_and_the_rest_comes_back() {
    let (mut bank, mut payer, _, id, mut token) = paid(None);
    token.coins.retain(|coin| coin.amount == 16);
    User::create(&mut bank, 3).receive(&mut bank, &token).unwrap();
    let Closing::Taken { evidence, back: 5 } = payer.settle(&mut bank, id).unwrap() else { panic!() };
    assert_eq!(evidence.verify(&bank.key()), Ok(Finding { to_other: 16, ..Finding::default() }));
}

#[test]
fn a_payee_who_takes_locked_coins_by_another_spend_is_shown_up() {
    let (mut bank, mut payer, payee, id, token) = paid(Some(60));
    assert!(matches!(User::create(&mut bank, 3).receive(&mut bank, &token), Err(Error::Lock(_))));
    // The same seed without the invoice's file has the key, and uses other outputs.
    let mut sly = User::create(&mut bank, 2);
    sly.wallet.invoice(1, None, None).unwrap();
    sly.receive(&mut bank, &token).unwrap();

    let shown = evidence(payer.settle(&mut bank, id).unwrap());
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_payee: 21, ..Finding::default() }));
    let signer = shown.invoice.as_ref().unwrap().lock.as_ref().unwrap().payee;
    assert_eq!(signer.0, payee.wallet.settings().seed.identity().public());

    let forge = |change: fn(&mut Evidence)| {
        let mut forged = shown.clone();
        change(&mut forged);
        forged.verify(&bank.key()).unwrap_err()
    };
    assert_eq!(forge(|evidence| evidence.coins[0].receipt.amount = 64), Forged::Receipt);
    assert_eq!(forge(|evidence| evidence.coins[0].secret.push(' ')), Forged::Coin);
    assert_eq!(forge(|evidence| evidence.coins.push(evidence.coins[0].clone())), Forged::Repeated);
    assert_eq!(forge(|evidence| evidence.invoice.as_mut().unwrap().amount = 1), Forged::Invoice);
}

#[test]
fn a_payer_who_takes_locked_coins_back_must_wait_and_is_shown_up() {
    let (mut bank, mut payer, mut payee, id, token) = paid(Some(60));
    payer.wallet.settle(id).unwrap();
    assert_eq!(payer.finish(&mut bank, id).unwrap(), Standing::Open);
    bank.now += 61;
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Closing::Back { amount: 21 });
    let shown = evidence(payee.receive(&mut bank, &token).unwrap());
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_payer: 21, ..Finding::default() }));
}

#[test]
fn a_power_cut_at_any_write_loses_nothing() {
    for (delivered, lock) in [(true, None), (false, None), (true, Some(0))] {
        for writes in 0.. {
            let (mut bank, mut payer, mut payee) = world(0);
            let mut cuts = 0;
            [&payer, &payee].iter().for_each(|user| user.disk.fail_after(writes));
            let invoice = insist(&mut payee, &mut bank, &mut cuts, |user, _| user.wallet.invoice(21, None, lock));
            let token = insist(&mut payer, &mut bank, &mut cuts, |user, bank| user.pay(bank, &invoice));
            if delivered {
                insist(&mut payee, &mut bank, &mut cuts, |user, bank| user.receive(bank, &token));
            }
            let closing = insist(&mut payer, &mut bank, &mut cuts, |user, bank| user.settle(bank, invoice.id()));
            assert_eq!(matches!(closing, Closing::Taken { .. }), delivered);
            [&mut payer, &mut payee].into_iter().for_each(|user| user.restart(&mut bank));
            assert_eq!([payer.available(), payee.available()], if delivered { [979, 21] } else { [1000, 0] });
            if cuts == 0 {
                assert!(writes > 20);
                break;
            }
        }
    }
}

fn insist<T>(
    user: &mut User,
    bank: &mut Bank,
    cuts: &mut u32,
    act: impl Fn(&mut User, &mut Bank) -> Result<T, Error>,
) -> T {
    act(user, bank).unwrap_or_else(|error| {
        assert!(user.disk.has_failed(), "{error}");
        *cuts += 1;
        user.restart(bank);
        act(user, bank).unwrap()
    })
}

#[test]
fn a_false_signature_is_no_answer_and_a_forged_token_does_not_block_the_true_one() {
    let (mut bank, _, mut payee, _, token) = paid(None);
    let mut forged = token.clone();
    forged.coins[0].c = forged.coins[1].c;
    assert!(matches!(payee.receive(&mut bank, &forged), Err(Error::Coins(_))));
    forged.coins[0].dleq = None;
    assert!(is_refused(&payee.receive(&mut bank, &forged).unwrap(), Code::ProofInvalid));

    let id = payee.wallet.receive(&token).unwrap();
    let request = payee.next_swap(&mut bank);
    let Outcome::Cleared(Answer::Swap(mut reply)) = bank.answer(&request.call) else { panic!() };
    reply.signatures[0].c = reply.signatures[1].c;
    assert!(payee.wallet.handle(request.ticket, Outcome::Cleared(Answer::Swap(reply)), bank.now).unwrap().is_some());
    assert_eq!(closed(payee.finish(&mut bank, id).unwrap()), Closing::Cleared { amount: 21 });
}

#[test]
fn a_payee_collects_once_after_its_invoices_keyset_is_replaced() {
    let cases = [(None, true), (None, false), (Some(60), true), (Some(60), false)];
    for ((lock, is_paid_first), keeps_marks) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let (mut bank, mut payer, mut payee) = world(0);
        bank.keeps_marks = keeps_marks;
        payee.restart(&mut bank);
        let invoice = payee.wallet.invoice(21, None, lock).unwrap();
        if is_paid_first {
            payer.pay(&mut bank, &invoice).unwrap();
        }
        bank.rotate();
        let token = payer.pay(&mut bank, &invoice).unwrap();
        let [rival, late] = [(); 2].map(|()| bank.issue(21));
        payee.restart(&mut bank);

        // The reply to the token's second swap is slow, and another token comes meanwhile.
        let id = payee.wallet.receive(&token).unwrap();
        let refused = payee.next_swap(&mut bank);
        payee.wallet.handle(refused.ticket, bank.answer(&refused.call), bank.now).unwrap();
        let slow = payee.next_swap(&mut bank);
        let rival = payee.wallet.receive_for(&rival, invoice.id()).unwrap();
        for _ in 0..4 {
            for request in payee.wallet.requests().unwrap().into_iter().filter(|request| *request != slow) {
                payee.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
            }
        }
        assert_eq!(closed(payee.finish(&mut bank, id).unwrap()), Closing::Cleared { amount: 21 });
        for other in [rival, payee.wallet.receive_for(&late, invoice.id()).unwrap()] {
            assert!(is_refused(&closed(payee.finish(&mut bank, other).unwrap()), Code::AlreadySigned));
        }
        assert_eq!([payee.available(), User::restore(&mut bank, 2, Origin::Current, GAP).available()], [21; 2]);

        payer.restart(&mut bank);
        let shown = evidence(payer.settle(&mut bank, invoice.id()).unwrap());
        let (by_invoice, is_known) = (keeps_marks && lock.is_none(), keeps_marks || lock.is_some());
        let (to_payee, to_other) = if is_known { (21, 0) } else { (0, 21) };
        assert_eq!(shown.verify(&bank.key()), Ok(Finding { by_invoice, to_payee, to_other, to_payer: 0 }));
        assert_eq!(payer.wallet.may_be_payees(&shown), !is_known);
    }
}

#[test]
fn refreshed_coins_outlive_their_keyset_and_others_are_set_aside() {
    let (mut bank, mut payer, mut payee, _, token) = paid(None);
    payee.receive(&mut bank, &token).unwrap();
    for user in [&mut payer, &mut payee] {
        bank.now += LIFE * 6 / 10;
        bank.rotate();
        user.restart(&mut bank);
        user.wallet.refresh().unwrap();
        user.work(&mut bank).unwrap();
    }
    let id = payer.wallet.send(979).unwrap();
    assert!(matches!(payer.finish(&mut bank, id).unwrap(), Standing::Handed(_)));
    assert_eq!((payee.available(), payee.wallet.balance().expired), (0, 21));
}

#[test]
fn a_reply_lost_until_the_coins_are_archived_is_found_by_restore() {
    let (mut bank, _, mut payee) = world(0);
    let token = bank.issue(21);
    bank.now += LIFE / 2;
    bank.rotate();
    payee.restart(&mut bank);
    payee.wallet.receive(&token).unwrap();
    let swap = payee.next_swap(&mut bank);
    let _lost = bank.answer(&swap.call);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    payee.restart(&mut bank);
    assert_eq!(payee.available(), 21);
}

#[test]
fn a_seed_restores_the_coins_despite_many_spent_tokens_and_the_old_copy_notices() {
    let (mut bank, mut payer, mut payee) = world(0);
    let mut spent = bank.issue(1023);
    payee.receive(&mut bank, &spent).unwrap();
    for attempt in 0..110 {
        spent.memo = Some(format!("invoice {}", Hex([attempt; 12])));
        assert!(is_refused(&payer.receive(&mut bank, &spent).unwrap(), Code::AlreadySpent));
    }
    let token = bank.issue(7);
    payer.receive(&mut bank, &token).unwrap();

    let mut copy = User::restore(&mut bank, 1, Origin::Current, 100);
    assert_eq!(copy.available(), 1007);
    let (_, token) = copy.send(&mut bank, 3);
    payee.receive(&mut bank, &token).unwrap();
    let id = payer.wallet.send(5).unwrap();
    assert!(matches!(payer.finish(&mut bank, id).unwrap(), Standing::Handed(_)));
    assert_eq!(payer.available(), 999);
}

#[test]
fn an_old_copy_takes_back_the_token_that_a_restored_wallet_has_not_delivered() {
    let (mut bank, mut payer, mut payee) = world(0);
    payer.fund(&mut bank, 7);
    let (_, token) = User::restore(&mut bank, 1, Origin::Current, 100).send(&mut bank, 3);
    payer.send(&mut bank, 5);
    // A scan cannot tell the token's coins from change, so they go to whoever spends them first.
    assert_eq!(payer.available(), 1002);
    assert!(is_refused(&payee.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
    let (_, everything) = payer.send(&mut bank, 1002);
    payee.receive(&mut bank, &everything).unwrap();
    assert_eq!((payer.available(), payee.available()), (0, 1002));
}

#[test]
fn a_payment_beyond_the_balance_changes_nothing() {
    let (_, mut payer, _) = world(0);
    assert!(matches!(payer.wallet.send(1001), Err(Error::Funds { needed: 1001, available: 1000 })));
    assert!(matches!(payer.wallet.send(0), Err(Error::Amount)));
    assert_eq!((payer.available(), payer.wallet.requests().unwrap()), (1000, Vec::new()));
}
