//! Random lives of a shop whose invoices have several payers, whose messages get lost, and whose folder goes back.

use super::*;
use std::collections::BTreeSet;

const AMOUNTS: [u64; 4] = [21, 21, 20, 8];
const STEPS: usize = 40;

/// What a command's line to the bank loses.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Nothing,
    Swaps,
    RepliesToSwaps,
    /// The swaps of all orders but the command's own.
    EarlierSwaps,
    Restores,
}

/// How the shop goes on from an earlier state.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    Backup,
    SnapshotAndRescan,
    /// The wallet is not told.
    Snapshot,
    Words,
}

struct Offer {
    invoice: usize,
    token: Token,
    is_taken_back: bool,
    /// Whether the shop has ever said that it paid the invoice.
    has_cleared: bool,
    /// How often `receive` without an order's id has called it new.
    sales: usize,
}

struct History {
    dice: fastrand::Rng,
    bank: Bank,
    shop: User,
    origin: Origin,
    payers: User,
    /// Tokens with less than half their life left.
    stale: Vec<Token>,
    /// Every second one has an order's id.
    invoices: Vec<Invoice>,
    offers: Vec<Offer>,
    backups: Vec<SimDisk>,
    /// What the bank charges for any of these swaps.
    fee: u64,
    /// What the shop has taken in without an invoice, less what it has paid out, and with the fees that others bore.
    other_income: i128,
    returns: Vec<Return>,
    log: Vec<String>,
}

fn order_id(invoice: usize) -> Option<tallow_wallet::orders::OrderId> {
    (invoice % 2 == 1).then(|| name(&invoice.to_string()))
}

fn suspect_copy(shop: &mut tallow_wallet::orders::Shop) -> Result<(), Error> {
    for event in shop.events(None, usize::MAX)? {
        shop.set_remark(&event.key.id().to_string(), &true)?;
    }
    shop.suspect_copy()
}

impl History {
    fn new(seed: u64, origin: Origin) -> Self {
        let fee = u64::from(seed.is_multiple_of(3));
        let mut bank = Bank::new(fee);
        let stale = (0..STEPS).map(|index| bank.issue(AMOUNTS[index % AMOUNTS.len()] + fee)).collect();
        bank.now = LIFE * 6 / 10;
        bank.rotate();
        let [payers, mut shop] = [1, 2].map(|seed| User::create(&mut bank, seed));
        if origin == Origin::Unknown {
            shop = User::restore(&mut bank, 2, origin, 300);
        }
        let (dice, backups, log) = (fastrand::Rng::with_seed(seed), vec![shop.copy_of_disk()], vec![format!("{seed}")]);
        let (invoices, offers, returns) = Default::default();
        Self { dice, bank, shop, origin, payers, stale, invoices, offers, backups, fee, other_income: 0, returns, log }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.dice.usize(..choices.len())]
    }

    /// Lets the wallet go as far as it can on such a line.
    fn work(&mut self, loss: Loss, own: Option<Key>) {
        let (wallet, mut lost) = (&mut self.shop.wallet, BTreeSet::new());
        for _ in 0..2 {
            let is_due = |request: &Request, lost: &BTreeSet<_>| !lost.contains(&request.ticket.subject);
            while let Some(Request { ticket, call, .. }) =
                wallet.requests().unwrap().into_iter().find(|it| is_due(it, &lost))
            {
                let outcome = match (loss, &call) {
                    (Loss::Swaps, Call::Swap(_)) | (Loss::Restores, Call::Restore(_)) => None,
                    (Loss::EarlierSwaps, Call::Swap(_)) if own.map(Subject::Order) != Some(ticket.subject) => None,
                    (Loss::RepliesToSwaps, Call::Swap(_)) => Some(self.bank.answer(&call)).filter(|_| false),
                    _ => Some(self.bank.answer(&call)),
                };
                if outcome.is_none_or(|outcome| wallet.handle(ticket, outcome).unwrap().is_some()) {
                    lost.insert(ticket.subject);
                }
            }
            wallet.refresh();
        }
    }

    fn open(&mut self) {
        self.shop.disk.kill();
        self.shop.wallet = Driver::open(&self.shop.disk);
    }

    /// Does what `receive --invoice` or `receive --order` does.
    fn receive(&mut self, index: usize, loss: Loss) {
        let Offer { invoice: number, ref token, .. } = self.offers[index];
        self.log.push(format!("offer {index} for invoice {number}, losing {loss:?}"));
        let (token, invoice, id) = (token.clone(), self.invoices[number].clone(), order_id(number));
        self.open();
        self.work(loss, None);
        let key = self.shop.wallet.shop(|shop| match &id {
            Some(id) => shop.receive(&token, For::Order(id)),
            None => shop.recall(&invoice).and_then(|()| shop.receive(&token, For::Invoice(invoice.id()))),
        });
        let key = key.unwrap();
        self.work(loss, Some(key));
        if let Some(Standing::Ended(Ending::Cleared { by_copy, .. })) = self.shop.wallet.standing(key).unwrap() {
            // A command keeps this remark, and takes a sale that has cleared before the folder was copied for reported.
            let report = |shop: &mut tallow_wallet::orders::Shop| {
                let was_reported = shop.remark::<bool>(&invoice.id().to_string())?.is_some();
                shop.set_remark(&invoice.id().to_string(), &true).map(|()| was_reported)
            };
            let is_repeat = self.shop.wallet.shop(report).unwrap() || by_copy;
            self.offers[index].has_cleared = true;
            self.offers[index].sales += usize::from(!is_repeat);
            self.log.push(format!("  status {}", if is_repeat { 5 } else { 0 }));
        }
    }

    fn go_back(&mut self, how: Return) {
        let index = self.dice.usize(..self.backups.len());
        self.log.push(format!("{how:?} {index}"));
        self.returns.push(how);
        if how == Return::Words {
            let disk = SimDisk::new(0);
            self.shop = User { wallet: Driver::restore(&disk, &self.bank, 2, self.origin, 300), disk };
            return;
        }
        self.shop.disk = self.backups[index].copy();
        self.open();
        match how {
            Return::SnapshotAndRescan => self.shop.wallet.rescan(300).unwrap(),
            Return::Snapshot => {}
            _ => self.shop.wallet.shop(suspect_copy).unwrap(),
        }
    }

    fn step(&mut self, returns: &[Return]) {
        use Loss::*;
        let loss = self.pick(&[Nothing, Nothing, Nothing, Swaps, RepliesToSwaps, EarlierSwaps, Restores]);
        match self.dice.u8(..104) {
            0..16 => {
                let (amount, lock) = (self.pick(&AMOUNTS), self.pick(&[None, Some(60)]));
                self.open();
                self.work(EarlierSwaps, None);
                let id = order_id(self.invoices.len());
                let invoice = self.shop.wallet.shop(|shop| shop.invoice(id.as_ref(), amount, None, lock)).unwrap();
                self.log.push(format!("invoice {} of {amount}, locked for {lock:?}", self.invoices.len()));
                self.invoices.push(invoice);
            }
            16..20 => {
                self.log.push("unpaid invoices".into());
                (0..14).for_each(|_| _ = self.shop.wallet.invoice((1 << 15) - 1, None, None));
                (0..15).for_each(|_| _ = self.shop.wallet.invoice(1, None, None));
            }
            20..50 if !self.invoices.is_empty() => {
                let invoice = self.dice.usize(self.invoices.len().saturating_sub(3)..self.invoices.len());
                let amount = self.invoices[invoice].amount + self.fee;
                let stale = self.stale.iter().position(|it| it.amount() == amount.into()).filter(|_| self.dice.bool());
                self.log.push(format!("a token, stale: {}", stale.is_some()));
                let token = stale.map_or_else(|| self.bank.issue(amount), |index| self.stale.remove(index));
                self.offers.push(Offer { invoice, token, is_taken_back: false, has_cleared: false, sales: 0 });
                self.receive(self.offers.len() - 1, loss);
            }
            50..56 if !self.offers.is_empty() => {
                let index = self.dice.usize(..self.offers.len());
                self.receive(index, loss);
            }
            56..61 if !self.offers.is_empty() => self.take_back(self.offers.len() - 1),
            61..66 => self.trade(),
            66..79 => {
                self.log.push(format!("backup {}", self.backups.len()));
                self.backups.push(self.shop.copy_of_disk());
            }
            79..83 => {
                self.log.push("rescan".into());
                self.shop.wallet.rescan(300).unwrap();
            }
            83..86 => {
                self.log.push("rotation".into());
                self.bank.now += 1;
                self.bank.rotate();
            }
            100.. => {
                self.bank.frozen = self.bank.frozen.xor(Some(0));
                self.log.push(format!("stale coins are frozen: {}", self.bank.frozen.is_some()));
            }
            86.. if !returns.is_empty() => {
                let how = self.pick(returns);
                self.go_back(how);
            }
            _ => {}
        }
    }

    fn give_to_payers(&mut self, token: &Token) -> Ending {
        let fees = self.bank.fees;
        self.payers.restart(&mut self.bank);
        let closing = self.payers.receive(&mut self.bank, token).unwrap();
        self.other_income += (self.bank.fees - fees) as i128;
        closing
    }

    fn take_back(&mut self, index: usize) {
        let closing = self.give_to_payers(&self.offers[index].token.clone());
        self.offers[index].is_taken_back = matches!(closing, Ending::Cleared { .. });
        self.log.push(format!("offer {index} is taken back: {}", self.offers[index].is_taken_back));
    }

    /// The shop pays somebody if it can, and otherwise takes in a token that pays no invoice.
    fn trade(&mut self) {
        self.log.push("other trade".into());
        self.shop.catch_up(&mut self.bank);
        if self.shop.available() < (7 + 2 * self.fee).into() {
            self.shop.fund(&mut self.bank, 21);
            self.other_income += 21;
        } else {
            let id = self.shop.wallet.send(7).unwrap();
            let Standing::Handed(token) = self.shop.finish(&mut self.bank, id).unwrap() else {
                return assert!(self.returns.contains(&Return::Snapshot), "only a snapshot counts on spent coins");
            };
            assert_eq!(self.give_to_payers(&token), cleared(7));
            self.other_income -= token.amount() as i128;
        }
    }

    /// Every payer tries once more on a good line, and then takes back what is left.
    fn judge(&mut self) {
        self.bank.frozen = None;
        (0..self.offers.len()).for_each(|index| self.receive(index, Loss::Nothing));
        if self.returns.contains(&Return::Snapshot) {
            self.shop.wallet.rescan(300).unwrap();
        }
        self.shop.catch_up(&mut self.bank);
        let stood: BTreeSet<_> = self.offers.iter().filter(|it| !it.is_taken_back).map(|it| it.invoice).collect();
        (0..self.offers.len()).for_each(|index| self.take_back(index));
        let log = self.log.join("\n");
        // Without an order's id, nothing can tell a snapshot that it has reported a token which was under way.
        let is_snapshot = |how: &Return| matches!(how, Return::Snapshot | Return::SnapshotAndRescan);
        let counted = if self.returns.iter().any(is_snapshot) { 1 } else { usize::MAX };
        for invoice in 0..self.invoices.len() {
            let offers = self.offers.iter().filter(|offer| offer.invoice == invoice);
            let sales: usize = offers.clone().map(|offer| offer.sales.min(counted)).sum();
            let cleared = offers.clone().filter(|offer| offer.has_cleared).count();
            assert!(sales <= 1 && cleared <= 1, "invoice {invoice} was sold twice in history {log}");
            let taken = offers.filter(|offer| !offer.is_taken_back).count();
            let due = usize::from(stood.contains(&invoice));
            assert_eq!([cleared, taken], [due; 2], "invoice {invoice} in history {log}");
            assert!(!self.returns.is_empty() || sales == due, "invoice {invoice} in history {log}");
        }
        assert!(self.offers.iter().all(|offer| offer.has_cleared != offer.is_taken_back), "in history {log}");
        let taken: u128 = self.offers.iter().filter(|it| !it.is_taken_back).map(|it| it.token.amount()).sum();
        let in_folder = self.shop.available() + self.bank.fees;
        let by_words = User::restore(&mut self.bank, 2, self.origin, 300).available() + self.bank.fees;
        assert_eq!([in_folder, by_words], [taken.strict_add_signed(self.other_income); 2], "in history {log}");
    }
}

fn play(seeds: std::ops::Range<u64>, origin: Origin, returns: &[Return]) {
    for seed in seeds {
        let mut history = History::new(seed, origin);
        (0..STEPS).for_each(|_| history.step(returns));
        history.judge();
    }
}

#[test]
fn a_shop_that_was_never_copied_sells_each_invoice_that_is_paid_exactly_once() {
    play(0..20, Origin::Current, &[]);
}

/// copy-1, copy-2
#[test]
fn no_order_of_backups_sells_an_invoice_twice_or_loses_money() {
    play(1000..1020, Origin::Current, &[Return::Backup]);
}

#[test]
fn no_mix_of_backups_snapshots_and_words_sells_an_invoice_twice_or_loses_money() {
    play(2000..2020, Origin::Current, &[Return::Backup, Return::SnapshotAndRescan, Return::Words]);
}

/// stall-1 to stall-3
#[test]
fn no_order_of_an_upgraded_shops_backups_sells_an_invoice_twice_or_loses_money() {
    play(3000..3020, Origin::Unknown, &[Return::Backup]);
}

/// sale-1
#[test]
fn no_order_of_snapshots_sells_an_invoice_twice() {
    play(0..200, Origin::Current, &[Return::Snapshot]);
}

#[test]
fn no_mix_of_unnoticed_snapshots_backups_and_words_sells_an_invoice_twice_or_loses_money() {
    play(4000..4020, Origin::Current, &[Return::Backup, Return::Snapshot, Return::Words]);
}
