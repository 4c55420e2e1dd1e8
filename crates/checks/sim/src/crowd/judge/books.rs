//! The checks on deposits, quotes and payouts.

use super::{Judge, Testimony};
use crate::crowd::history::{Answer, Booking, Exchange, Form, Question};
use crate::report::require;
use crate::{Breach, Violation};
use tallow_cashu::treasury::{PayoutPage, QuoteState, Rejection};
use tallow_cashu::{Code, Point};
use tallow_protocol::is_money;
use tallow_wallet::Refused;

impl Judge<'_> {
    /// Each quote is paid, minted or melted once, and minted only if it is paid.
    pub(super) fn find_bookings(&mut self) -> Result<(), Violation> {
        for &index in &self.committed {
            let rival = self.crowd.spends[index].form.booking().and_then(|entry| self.bookings.insert(entry, index));
            let rival = rival.filter(|rival| !self.is_either_lost(*rival, index));
            require!(rival.is_none(), DoubleSpend, "spends {rival:?} and {index} both used one quote");
        }
        for (booking, index) in &self.bookings {
            let is_unpaid = matches!(*booking, Booking::Minted(it) if !self.bookings.contains_key(&Booking::Paid(it)));
            require!(
                !is_unpaid || self.lost.touches(self.spend(*index)),
                ValueCreated,
                "spend {index} minted or cancelled a quote that nobody paid"
            );
        }
        let pages = self.crowd.exchanges.iter().filter_map(|exchange| match &exchange.answer {
            Answer::Payouts(page) | Answer::Doubtful(page) => Some(page),
            _ => None,
        });
        for payout in pages
            .flat_map(|page| page.payouts.iter().chain(&page.rejected))
            .filter(|payout| !self.lost.quotes.contains(&payout.quote.digest()))
        {
            let number = payout.number;
            let melt = self.bookings.get(&Booking::Melted(payout.quote.digest()));
            let Some(&melt) = melt.filter(|_| payout.amount == payout.quote.amount) else {
                return Err(Breach::ValueCreated.because(format!("no melt paid for {payout:?}")));
            };
            let first = *self.payouts.entry(melt).or_insert(number);
            require!(first == number, ValueCreated, "spend {melt} is both payout {first} and payout {number}");
        }
        Ok(())
    }

    /// What the state of a spend's quote says.
    pub(super) fn check_quote(&self, spend: usize, state: QuoteState) -> Result<Testimony, Violation> {
        let stages = match self.spend(spend).form.booking().expect("only a spend with a quote is asked about") {
            Booking::Paid(it) | Booking::Minted(it) => vec![Booking::Paid(it), Booking::Minted(it)],
            melted => vec![melted],
        };
        let mut testimony = Testimony::default();
        for (stage, has_reached) in stages.iter().zip([state != QuoteState::Unpaid, state == QuoteState::Issued]) {
            let owner = self.bookings.get(stage);
            require!(owner.is_some() || !has_reached, WrongAnswer, "the quote of spend {spend} is not {state:?}");
            if has_reached { &mut testimony.shown } else { &mut testimony.denied }.extend(owner);
        }
        Ok(testimony)
    }

    pub(super) fn check_payouts(&self, after: u64, page: &PayoutPage) -> Result<Testimony, Violation> {
        let mut numbers = Vec::from_iter(page.numbers());
        numbers.sort_unstable();
        if self.lost.reuses_numbers {
            return Ok(Testimony::default());
        }
        let follows = if self.lost.has_gaps {
            [after].into_iter().chain(numbers).is_sorted_by(|one, next| one < next)
        } else {
            numbers.into_iter().eq(after + 1..=page.last)
        };
        require!(follows, Burned, "{page:?} does not follow payout {after}");
        let mut testimony = Testimony::default();
        for (payouts, is_rejected) in [(&page.payouts, false), (&page.rejected, true)] {
            for payout in payouts.iter().filter(|payout| !self.lost.quotes.contains(&payout.quote.digest())) {
                let id = Rejection::spend_id(&payout.quote);
                let Some(index) = self.crowd.spends.iter().position(|spend| spend.id == id) else {
                    require!(!is_rejected, Burned, "nobody rejected {payout:?}");
                    continue;
                };
                if !self.lost.touches(self.spend(index)) {
                    let has_refund = self.committed.contains(&index);
                    require!(has_refund || !is_rejected, Burned, "{payout:?} has no refund");
                    if is_rejected { &mut testimony.shown } else { &mut testimony.denied }
                        .extend(has_refund.then_some(index));
                }
            }
        }
        for (&melt, &number) in &self.payouts {
            if number <= page.last { &mut testimony.shown } else { &mut testimony.denied }.push(melt);
        }
        Ok(testimony)
    }

    /// The core system is refused only for a replaced key, or
    /// for acknowledging a payout that the bank has lost, until its feed reaches that number again.
    pub(super) fn check_core_refusal(&self, exchange: &Exchange, refused: &Refused) -> Result<(), Violation> {
        let question = &exchange.question;
        let has_grounds = match question {
            Question::Acknowledge { through, .. } if refused.is(Code::Malformed) => {
                self.lost.payouts.contains(through) && self.world.log().last_payout_before(exchange.sent_at) < *through
                    || self.was_answered_without(self.world.log().position_of_payout(*through), exchange)
            }
            Question::Mark { seen: Some(seen), .. } if refused.is(Code::Malformed) => self.may_be_rival(seen),
            Question::Mark { key, .. }
            | Question::Deposits { key, .. }
            | Question::Payouts { key, .. }
            | Question::Doubtful { key, .. }
            | Question::Acknowledge { key, .. } => {
                refused.is(Code::SignatureInvalid) && (self.is_replaced(key) || self.was_dropped(key, exchange))
            }
            _ => false,
        };
        require!(has_grounds, WrongAnswer, "{question:?} got {refused} without grounds");
        Ok(())
    }

    pub(super) fn is_replaced(&self, treasury_key: &Point) -> bool {
        self.lost.has_key_change || !self.world.log().view().treasury_keys.contains(treasury_key)
    }

    /// A recovery takes no key that only the archive or a backup knows, and the operator may put that very key back.
    pub(super) fn was_dropped(&self, treasury_key: &Point, exchange: &Exchange) -> bool {
        let mut inquiries = self.world.observer.excuses.inquiries.values();
        inquiries.any(|it| it.has_only_folders_word_for(treasury_key))
            && self.world.log().had_dropped_key(treasury_key, exchange.sent_at..=exchange.answered_at)
    }

    /// The clients' sums against each other and against the bank's books.
    pub(super) fn balance(&self) -> Result<(), Violation> {
        let (mut given, mut deposited, mut melted) = (0, 0, 0);
        for &index in &self.committed {
            given += self.spend(index).inputs.iter().map(|input| input.proof.amount).sum::<u64>();
            match &self.spend(index).form {
                Form::Swap | Form::Redemption | Form::Mint(_) | Form::Cancel(..) => {}
                Form::Deposit { quote, .. } | Form::Reject { refund: quote, .. } => deposited += quote.amount,
                Form::Melt(quote) => {
                    let is_excused = self.lost.reuses_numbers || self.lost.touches(self.spend(index));
                    require!(
                        self.payouts.contains_key(&index) || is_excused,
                        Burned,
                        "spend {index} was never paid out"
                    );
                    melted += quote.amount;
                }
            }
        }
        let (taken, paid) = (self.signatures.values().map(|it| it.amount).sum::<u64>() + melted, given + deposited);
        require!(taken <= paid, ValueCreated, "{taken} was signed or paid out for coins and deposits worth {paid}");

        let claimed = self.world.log().claimed();
        let totals = || claimed.iter().filter(|(epoch, _)| is_money(**epoch)).map(|(_, totals)| totals);
        let books = (totals().map(|it| it.spent + it.notes).sum(), totals().map(|it| it.issued).sum());
        let ours = self.committed.iter().map(|&index| self.booked(index)).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        require!(books == ours, Burned, "the books have {books:?} in and out, and the clients {ours:?}");
        let cancellations = self.committed.iter().filter(|&&index| matches!(self.spend(index).form, Form::Cancel(..)));
        let ours: u128 = cancellations.map(|&index| self.booked(index).0).sum();
        let books = claimed.get(&tallow_protocol::CANCELLED).map_or(0, |totals| totals.issued);
        require!(books == ours, Burned, "the books have {books} cancelled, and the core system {ours}");
        Ok(())
    }

    /// What a spend adds to the books, in and out. One whose records were lost is counted each time that it commits.
    fn booked(&self, index: usize) -> (u128, u128) {
        let spend = self.spend(index);
        let coins: u64 = spend.inputs.iter().map(|input| input.proof.amount).sum();
        let outputs: u64 = spend.outputs.iter().map(|output| output.message.amount).sum();
        let (taken, issued) = match &spend.form {
            Form::Swap | Form::Redemption => (coins, outputs),
            Form::Deposit { quote, .. } | Form::Reject { refund: quote, .. } | Form::Cancel(quote, _) => {
                (quote.amount, quote.amount)
            }
            Form::Mint(quote) => (quote.amount, outputs),
            Form::Melt(quote) => (coins, quote.amount + outputs),
        };
        let times = self.world.log().spends()[&spend.id].times;
        ((taken * times).into(), (issued * times).into())
    }
}
