//! What the people of one run will do. Each seed leaves out some kinds of behaviour, so that none hides another.

use crate::{Dice, World};
use std::time::Duration;
use tallow_cashu::token::Token;
use tallow_wallet::orders::{Ending, Key, OrderId};
use tallow_wallet::{Evidence, Invoice};

pub const USERS: usize = 16;
/// Tokens that payers set out to make in each run. Invoices that nobody means to pay come on top.
const PAYMENTS: usize = 250;
/// Payments begin over this time, and faults go on for half as long again.
pub const TRADING_TIME: Duration = Duration::from_secs(10);

/// Offers that last for so many seconds often race their tokens.
const SHORT_OFFER: u64 = 4;

/// One sale, and what each party has concluded about it.
#[derive(Debug)]
pub struct Payment {
    pub payer: usize,
    pub payee: usize,
    pub amount: u64,
    pub kind: Kind,
    /// The name under which both parties give their orders, if they name them.
    pub name: Option<OrderId>,
    /// For how many seconds the payee offers it, if it has a name and an invoice.
    pub lifetime: Option<u64>,
    /// The date that the payee made of that, and gives again after a restore.
    pub expires_at: Option<u64>,
    /// The payment of which it gives back a part. Its kind is then [`Kind::Sent`].
    pub refund_of: Option<usize>,
    /// The token is never delivered, and its payer never thinks of it again.
    pub is_abandoned: bool,
    /// Its payer had let the coins for it expire before it could begin.
    pub is_unaffordable: bool,
    pub invoice: Option<Invoice>,
    /// The bank's time when the payer set out to pay.
    pub begun_at: Option<u64>,
    /// The token, and what the payer's wallet calls the payment.
    pub token: Option<(Token, Key)>,
    /// The token that a wallet beside the payer's has made, which goes to nobody.
    pub twins_token: Option<Token>,
    /// Whether either party's wallet has been lost since the payment began. Such a wallet may say less than it once knew.
    pub is_forgotten: bool,
    pub reports: Vec<Report>,
    /// The order that the payee has been told has cleared the token.
    pub cleared_as: Option<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Plain,
    /// The invoice asks for a lock of so many seconds.
    Locked(u32),
    /// There is no invoice.
    Sent,
    /// The invoice asks for a long lock, and the payer leaves it out.
    LockOmitted,
    /// The payer answers the invoice with a token that the payee has cleared before.
    Replayed,
}

/// How a wallet said that a payment had ended.
#[derive(Debug)]
pub struct Report {
    pub is_payers: bool,
    pub ending: Ending,
    pub evidence: Option<Evidence>,
    /// Whether both wallets still remembered the whole payment.
    pub is_informed: bool,
}

/// How a user comes back from losing a wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backup {
    Words,
    /// The words again, but the machine is destroyed in the middle of its commands.
    WordsAfterFire,
    /// An old copy of the folder, which the wallet is told is one.
    Copy,
    /// An old copy that nothing gives away, as when a whole machine is rolled back.
    Snapshot,
    /// The words, while the wallet that was taken for lost goes on for a while.
    WordsBeside,
    /// The same with a snapshot.
    SnapshotBeside,
}

impl Backup {
    pub fn leaves_twin(self) -> bool {
        matches!(self, Self::WordsBeside | Self::SnapshotBeside)
    }

    /// Whether swaps of the lost wallet may commit afterwards.
    pub fn is_sudden(self) -> bool {
        self == Self::WordsAfterFire || self.leaves_twin()
    }

    pub fn needs_copy(self) -> bool {
        matches!(self, Self::Copy | Self::Snapshot | Self::SnapshotBeside)
    }
}

impl Payment {
    pub fn lock_seconds(&self) -> Option<u32> {
        match self.kind {
            Kind::Locked(seconds) => Some(seconds),
            Kind::LockOmitted => Some(3600),
            Kind::Plain | Kind::Sent | Kind::Replayed => None,
        }
    }

    /// Whether any wallet of its payer's can make its token again.
    pub fn is_derived(&self) -> bool {
        self.kind != Kind::Sent || self.name.is_some()
    }

    pub fn invoice(&self) -> &Invoice {
        self.invoice.as_ref().expect("the invoice was sent")
    }

    pub fn token(&self) -> &Token {
        &self.token.as_ref().expect("the token was handed over").0
    }

    /// The first thing that this party's wallet said.
    pub fn first_report(&self, is_payers: bool) -> Option<&Report> {
        self.reports.iter().find(|report| report.is_payers == is_payers)
    }

    /// Whether its payer still waits to hear how it ends.
    pub fn is_open(&self) -> bool {
        let is_over = self.kind == Kind::Replayed || self.is_abandoned && self.token.is_some();
        let is_over = is_over || self.is_unaffordable && self.token.is_none();
        !is_over && self.first_report(true).is_none()
    }
}

/// Draws who pays whom, in the order in which they begin. Only those who `look_after_coins` abandon tokens.
pub fn draw_payments(look_after_coins: impl Fn(usize) -> bool, world: &mut World) -> Vec<Payment> {
    let random = &mut world.random;
    // With few amounts, a wallet that has been rolled back often repeats exactly what it did before.
    let amount_max = random.pick(&[1, 3, 15, 15]);
    let mut share = |weight| random.pick(&[0, weight, weight]);
    let kinds = [(Kind::Plain, 50), (Kind::Locked(1), 22), (Kind::Locked(3), 3), (Kind::Sent, share(10))];
    let kinds = [kinds.as_slice(), &[(Kind::LockOmitted, share(2)), (Kind::Replayed, share(15))]].concat();
    let (abandoned_percent, named_percent) = (share(8) as u8, share(50) as u8);

    let (mut payments, mut tokens) = (Vec::new(), 0);
    while tokens < PAYMENTS {
        let (payer, kind) = (random.usize(..USERS), random.weighted(&kinds));
        tokens += usize::from(kind != Kind::Replayed);
        payments.push(Payment {
            payer,
            payee: (payer + random.usize(1..USERS)) % USERS,
            amount: random.u64(1..=amount_max),
            kind,
            is_abandoned: kind != Kind::Replayed && look_after_coins(payer) && random.percent(abandoned_percent),
            invoice: None,
            begun_at: None,
            token: None,
            is_forgotten: false,
            reports: Vec::new(),
            twins_token: None,
            cleared_as: None,
            name: random.percent(named_percent).then(|| format!("order {}", payments.len()).parse().expect("an id")),
            lifetime: random.pick(&[None, Some(SHORT_OFFER), Some(30 * 24 * 3600)]),
            expires_at: None,
            refund_of: None,
            is_unaffordable: false,
        });
    }
    payments
}

/// Draws who loses a wallet, when, and what is left of it.
pub fn draw_losses(world: &mut World) -> Vec<(usize, Duration, Backup)> {
    let random = &mut world.random;
    use Backup::*;
    let backups = [Words, WordsAfterFire, Copy, Snapshot, WordsBeside, SnapshotBeside];
    let backups: Vec<_> = backups.into_iter().filter(|_| random.bool()).collect();
    let count = if backups.is_empty() { 0 } else { random.usize(1..=4) };
    let mut loss = |_| (random.usize(..USERS), TRADING_TIME * random.u32(20..100) / 100, random.pick(&backups));
    (0..count).map(&mut loss).collect()
}
