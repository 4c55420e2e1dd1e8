//! Adding up the deposit feed through a signer, and [correcting](tallow_protocol::Correction) the books by it.

use crate::ask_signer::Asking;
use crate::{Error, Procedure, Progress, Step, Survey};
use tallow_cashu::treasury::{Answer, Call, DepositSums};
use tallow_protocol::{Command, Context, Ledger, Message, NoJob, NodeId};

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
    /// For what follows `after`.
    asking: Asking,
}

impl Pass {
    /// The feed shows cancellations as they are when it is read, so one during the pass spoils it. So does a recovery.
    fn fits(&self, now: &Ledger) -> bool {
        let facts = |it: &Ledger| (it.view.generation, it.deposit_floor, it.deposits_cancelled(), it.awaits_recount());
        facts(&self.books) == facts(now)
    }
}

impl Procedure for CorrectDeposits {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let ledger = &leader.ledger;
        // Under a new hold, the core system has yet to send everything again.
        if ledger.deposits_at_least().is_none() || ledger.mint_hold.is_some() {
            return Ok(Step::Done(()));
        }
        self.pass.take_if(|pass| !pass.fits(ledger));
        let pass = self.pass.get_or_insert_with(|| {
            let (after, sums, has_unlisted, asking) = Default::default();
            Pass { books: ledger.clone(), after, sums, has_unlisted, asking }
        });
        if pass.after < pass.books.last_deposit() {
            pass.asking.ask(Call::SumDeposits { after: pass.after, through: pass.books.last_deposit() }, bank, cx);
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
        if let Some(pass) = &mut self.pass
            && let Some(Answer::DepositSums { end, sums, has_unlisted }) = pass.asking.hear(message)
        {
            (pass.after, pass.sums, pass.has_unlisted) = (end, pass.sums.zip(sums, u128::saturating_add), has_unlisted);
        }
    }
}
