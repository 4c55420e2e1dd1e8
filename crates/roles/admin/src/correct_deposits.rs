//! Adding up the deposit feed through a signer, and [correcting](tallow_protocol::Correction) the books by it.

use crate::{Error, Procedure, Progress, Step, Survey};
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::treasury::{Answer, Call, DepositSums};
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Moment, Operation, Outcome, RequestId, Requests};
use tallow_protocol::{Command, Context, Ledger, Message, NoJob, NodeId, Role};

/// How long a signer is given before another is asked.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// Payments go first.
const CHARGE: Charge = Charge { lane: Lane::Status, work: 100 };

/// Brings the totals of deposits right, once mints are resumed after a loss. It does nothing in a bank that has had none.
#[derive(Debug, Default)]
pub struct CorrectDeposits {
    pass: Option<Pass>,
}

/// One reading of the feed.
#[derive(Debug)]
struct Pass {
    /// The books when it began. It reads up to their last deposit.
    books: Ledger,
    after: u64,
    sums: DepositSums,
    has_unlisted: bool,
    /// The requests for what follows `after`, and when to send another.
    asked: Vec<RequestId>,
    ask_at: Duration,
}

impl Pass {
    /// The feed shows cancellations as they are when it is read, so one during the pass spoils it. So does a recovery.
    fn fits(&self, now: &Ledger) -> bool {
        let facts = |it: &Ledger| (it.view.generation, it.deposit_floor, it.deposits_cancelled(), it.awaits_recount());
        facts(&self.books) == facts(now)
    }

    fn ask(&mut self, bank: &Survey, cx: &mut Context<NoJob>) {
        let signers = bank.members().iter().filter(|member| member.role == Role::Signer);
        let ready: Vec<_> =
            signers.filter_map(|it| Some((it.id, bank.signer(it.id).filter(|pong| pong.ready)?))).collect();
        let Some((signer, pong)) = cx.random.choice(ready).filter(|_| cx.now >= self.ask_at) else { return };
        let (id, call) =
            (cx.random.u64(..), Call::SumDeposits { after: self.after, through: self.books.last_deposit() });
        let sent_after = Moment { boot: pong.boot, steady_millis: pong.steady_millis, time: pong.time };
        let start = vec![(id, CHARGE, Arc::new(Operation::Treasury(call.into())))];
        cx.send(signer, Requests { start, sent_after, ..Requests::default() });
        self.asked.push(id);
        self.ask_at = cx.now + ANSWER_WAIT;
    }
}

impl Procedure for CorrectDeposits {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let ledger = &leader.ledger;
        // Under a new hold, the core system has yet to send everything again.
        if ledger.deposit_floor.is_none() || ledger.mint_hold.is_some() {
            return Ok(Step::Done(()));
        }
        self.pass.take_if(|pass| !pass.fits(ledger));
        let pass = self.pass.get_or_insert_with(|| {
            let (after, sums, has_unlisted, asked, ask_at) = Default::default();
            Pass { books: ledger.clone(), after, sums, has_unlisted, asked, ask_at }
        });
        if pass.after < pass.books.last_deposit() {
            pass.ask(bank, cx);
            return Ok(Step::Working(Progress {
                text: format!("adding up the deposits after number {}", pass.after),
                done: 0,
                total: 0,
            }));
        }
        let least = if pass.has_unlisted { pass.books.deposit_sums().deposited } else { 0 };
        let listed = DepositSums { deposited: pass.sums.deposited.max(least), ..pass.sums };
        let correction = pass.books.correction_to(listed).expect("the books have a floor");
        if ledger.correction == correction {
            return Ok(Step::Done(()));
        }
        bank.propose(Command::CorrectDeposits(correction.into()), cx);
        Ok(Step::waiting("committing the totals of deposits"))
    }

    fn handle(&mut self, _: NodeId, message: &Message) {
        let (Some(pass), Message::Replies(replies)) = (&mut self.pass, message) else { return };
        for (id, outcome) in &replies.outcomes {
            if let Outcome::Treasury(answer) = outcome
                && let Answer::DepositSums { end, sums, has_unlisted } = **answer
                && pass.asked.contains(id)
            {
                (pass.after, pass.sums, pass.has_unlisted) =
                    (end, pass.sums.zip(sums, u128::saturating_add), has_unlisted);
                (pass.asked, pass.ask_at) = Default::default();
            }
        }
    }
}
