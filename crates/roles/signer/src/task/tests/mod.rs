//! Scripted cases for each rule. The rig does the cryptography, and each test plays the stores and the leader.

mod change;
mod deposits;
mod losses;
mod mending;
mod payouts;
mod queries;
mod recoups;
mod redemptions;
mod refunds;
mod rivals;
mod sales;
mod signed_outputs;
mod spends;
mod treasury;
mod twins;

use super::spend::deal;
use super::treasury::{refund, traces};
use super::*;
use crate::work::Tools;
use crate::{Secrets, seed_fingerprint};
use std::time::Duration;
use tallow_cashu::{Backing, BlindedMessage, Denomination, Proof, SwapRequest};
use tallow_curve::{Backend, Blinded, schnorr, wallet};
use tallow_protocol::History;
use tallow_protocol::message::read::Scope;
use tallow_protocol::{BOOKS, Command, DEPOSIT_FEED, Kind, Ledger, Record, Write, fixture};

/// The position of every store, unless a test says otherwise.
const NOW: Position = 100;

struct Rig {
    view: View,
    clock: Timestamp,
    now: Duration,
    lookup_time: Duration,
    is_v1_bank: bool,
    has_lost_nothing: bool,
    is_synced: bool,
    v2_feed: RefCell<V2Feed>,
    tools: Tools,
    treasury: schnorr::SecretKey,
    records: Vec<Record>,
    /// The last that was committed.
    claim: Option<Claim>,
    deleted_sales: Option<tallow_protocol::EpochNumber>,
    /// Holds the deposits alone, to number them as the leader does.
    deposits: Ledger,
}

impl Rig {
    fn new() -> Self {
        let secrets = Secrets::new([1; 32], [2; 32], vec![[3; 32], [5; 32]]);
        let treasury = schnorr::SecretKey::new(&[4; 32]).unwrap();
        let mut view = fixture::view(1);
        view.epochs.iter_mut().for_each(|epoch| epoch.seed = seed_fingerprint(&[3; 32]));
        (view.charter.receipt_key, view.treasury_keys) = (secrets.receipt_key(), vec![Hex(treasury.public())]);
        let tools = Tools { backend: Backend::library(), secrets: Arc::new(secrets), keyring: Arc::default() };
        let mut rig = Self {
            deposits: Ledger::new(view.clone()),
            view,
            clock: fixture::START,
            now: Duration::ZERO,
            lookup_time: Duration::ZERO,
            is_v1_bank: false,
            has_lost_nothing: false,
            is_synced: true,
            v2_feed: RefCell::default(),
            tools,
            treasury,
            records: Vec::new(),
            claim: None,
            deleted_sales: None,
        };
        rig.pass(0, 0);
        rig
    }

    /// Log time reaches `seconds` after the start, at `position`.
    fn pass(&mut self, seconds: u64, position: Position) {
        self.apply(position, &Command::Time(fixture::START + seconds));
    }

    fn apply(&mut self, position: Position, command: &Command) {
        self.view.apply(position, command);
        Arc::make_mut(&mut self.tools.keyring).extend(&self.view, &self.tools.secrets);
    }

    fn known(&self) -> Known<'_> {
        let Tools { keyring, secrets, .. } = &self.tools;
        Known {
            view: &self.view,
            position: NOW,
            is_synced: self.is_synced,
            clock: self.clock,
            now: self.now,
            is_v1_bank: self.is_v1_bank,
            has_lost_nothing: self.has_lost_nothing,
            v2_feed: &self.v2_feed,
            keyring,
            secrets,
        }
    }

    fn keyset(&self, epoch: EpochNumber) -> KeysetId {
        self.tools.keyring.id_of(epoch).unwrap()
    }

    fn coin(&self, secret: &str, amount: u64) -> Proof {
        self.coin_of(1, secret, amount)
    }

    fn coin_of(&self, epoch: EpochNumber, secret: &str, amount: u64) -> Proof {
        let key = self.tools.keyring.key(KeyName { epoch, denomination: Denomination::of(amount).unwrap() });
        let y = self.tools.backend.hash_to_curve(&[secret.as_bytes()])[0];
        let c = Hex(self.tools.backend.sign(&[Blinded { key, b: y }]).unwrap()[0].c);
        Proof { id: self.keyset(epoch), amount, secret: secret.into(), backing: Backing::Coin(c), witness: None }
    }

    fn output(&self, secret: &str, amount: u64) -> BlindedMessage {
        BlindedMessage { id: self.keyset(1), amount, b: Hex(wallet::blind(secret.as_bytes(), &[9; 32]).unwrap()) }
    }

    /// Swaps the coin `from` for the output `to`.
    fn swap(&self, from: &str, to: &str) -> SwapRequest {
        SwapRequest { inputs: vec![self.coin(from, 8)], outputs: vec![self.output(to, 8)], sale: None }
    }

    fn start(&self, operation: Operation) -> (Task, Need) {
        let (mut task, need) = Task::start(Arc::new(operation), [1, 2], &self.known());
        let need = self.compute(&mut task, need);
        (task, need)
    }

    fn give(&self, task: &mut Task, progress: Progress) -> Need {
        let need = task.advance(progress, &self.known());
        self.compute(task, need)
    }

    /// Meets needs until one is not a computation.
    fn compute(&self, task: &mut Task, need: Need) -> Need {
        let progress = match need {
            Need::Decode(items) => Progress::Decoded(self.tools.decode(&items).into()),
            Need::Check(items) => Progress::Checked(self.tools.check(&items).into()),
            Need::Sign(items) | Need::SignAgain(items) => Progress::Signed(self.tools.sign(&items).unwrap().into()),
            Need::Attest(items) => Progress::Attested(self.tools.attest(&items).into()),
            other => return other,
        };
        self.give(task, progress)
    }

    fn look_up(&self, lookup: &Lookup) -> Answer {
        if let Scope::Kin(_) = lookup.scope {
            let kin = self.records.iter().filter(|record| record.key.is_kin_from(&lookup.key));
            return kin.min_by_key(|record| record.key).map_or(Answer::Absent, |it| Answer::Found(it.clone().into()));
        }
        if matches!(lookup.scope, Scope::EpochTable(it) if Some(it.epoch) == self.deleted_sales) {
            return Answer::Archived;
        }
        let in_scope = |record: &Record| {
            lookup.scope == Scope::AllSerials || lookup.scope == Scope::EpochTable(record.epoch_table())
        };
        let found = self.records.iter().find(|record| record.key == lookup.key && in_scope(record));
        found.cloned().map_or(Answer::Absent, |record| Answer::Found(Box::new(record)))
    }

    /// Answers a read as if the look-ups with the given indexes went to a store that is at position 1.
    fn read(&self, need: &Need, lagging: &[usize]) -> Progress {
        let Need::Read(lookups, _) = need else { panic!("expected a read, not {need:?}") };
        let answer = |(index, lookup)| if lagging.contains(&index) { Answer::Absent } else { self.look_up(lookup) };
        let answers: Few<_> = lookups.iter().enumerate().map(answer).collect();
        let found_by = if answers.iter().all(|answer| *answer == Answer::Absent) { 0 } else { NOW };
        Progress::Read(Reading { answers, absent_at: if lagging.is_empty() { NOW } else { 1 }, found_by })
    }

    fn feeds(&self) -> Progress {
        let payouts = PayoutNumbers::new(&self.deposits, &History::before_chain(NOW)).unwrap().into();
        Progress::Feeds { payouts, deposits: (&self.deposits).into() }
    }

    /// Plays a healthy bank until the task is over.
    fn finish(&mut self, task: &mut Task, mut need: Need) -> Outcome {
        loop {
            if let Need::Read(lookups, _) = &need {
                self.now += self.lookup_time * lookups.len() as u32;
            }
            let progress = match need {
                Need::Reply(Outcome::Treasury(it))
                    if matches!(*it, tallow_cashu::treasury::Answer::Recorded { .. }) =>
                {
                    return deposits::recorded();
                }
                Need::Reply(outcome) => return outcome,
                Need::Refresh => Progress::Refreshed(NOW),
                Need::Claim(_, claim) => {
                    let expiry = Deal::of(&task.operation).and_then(|deal| deal.sale()?.first.expiry);
                    assert!(
                        expiry.is_none_or(|it| claim.provisos.deadline.is_some_and(|own| own <= it)),
                        "a claim outlasts its sale"
                    );
                    let claim = self.deposits.number_deposit(&claim).unwrap_or(claim);
                    let is_deposit =
                        |it: &Write| it.epoch == DEPOSIT_FEED || (it.epoch, it.kind) == (BOOKS, Kind::Note);
                    if claim.writes.is_empty() || claim.writes.iter().any(is_deposit) {
                        self.deposits.apply_claim(&claim);
                    }
                    self.records.extend(self.claim.insert(claim).clone().into_records());
                    Progress::Claimed(Claimed::Committed)
                }
                Need::Feeds(_) => self.feeds(),
                Need::Mark => Progress::Mark(LastSeen::default()),
                read => self.read(&read, &[]),
            };
            need = self.give(task, progress);
        }
    }

    fn run(&mut self, operation: Operation) -> Outcome {
        let (mut task, need) = self.start(operation);
        self.finish(&mut task, need)
    }
}

#[track_caller]
fn code(outcome: Outcome) -> Code {
    if matches!(&outcome, Outcome::Treasury(it) if matches!(**it, tallow_cashu::treasury::Answer::AlreadyPaid(_))) {
        return Code::QuotePaid;
    }
    let Outcome::Refused(refusal) = outcome else { panic!("expected a refusal, not {outcome:?}") };
    refusal.code
}
