//! One command's dealings with an open wallet: it gives the order, waits for the bank, and reports.

use super::output::{save, say};
use super::{EXIT_ALREADY_RECEIVED, EXIT_NOT_KNOWN_YET, EXIT_REFUSED, describe};
use crate::{Balance, Closing, Error, Id, Online, Standing, Wallet, files};
use anyhow::{Result, bail};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use tallow_cashu::Code;
use tallow_cashu::token::Token;

pub struct Session {
    online: Online,
    unit: String,
}

/// However the command ends, a balance that changed for this reason must not change in silence.
impl Drop for Session {
    fn drop(&mut self) {
        if self.online.began_scan() {
            eprintln!("Another copy of this wallet may have used its coins, so it checks them all against the bank.");
        }
    }
}

impl Session {
    pub fn new(online: Online) -> Self {
        Self { unit: online.wallet.settings().unit.escape_debug().to_string(), online }
    }

    pub fn wallet(&mut self) -> &mut Wallet {
        &mut self.online.wallet
    }

    pub fn balance(&mut self, json: bool) -> Result<ExitCode> {
        self.online.catch_up()?;
        self.tell_taken_back()?;
        let balance = self.online.wallet.balance();
        if json {
            say(serde_json::to_string(&balance)?)?;
        } else {
            let lines = [format!("{} {}", balance.available, self.unit)].into_iter().chain(self.elsewhere(&balance));
            say(lines.collect::<Vec<_>>().join("\n"))?;
        }
        Ok(match self.online.wallet.is_up_to_date() {
            true => ExitCode::SUCCESS,
            false => self.not_known_yet("this may be out of date, and coins can expire until a run ends with status 0"),
        })
    }

    /// A line for each part of the balance that cannot be spent now.
    fn elsewhere(&self, balance: &Balance) -> Vec<String> {
        let parts = [
            (balance.tied_up, "in swaps that the bank has not answered".into()),
            (balance.frozen, "frozen by the bank".into()),
            (balance.expired, "expired".into()),
        ];
        let unsettled =
            balance.unsettled.iter().map(|(id, amount)| (u128::from(*amount), format!("in unsettled payment {id}")));
        let parts = parts.into_iter().chain(unsettled).filter(|(amount, _)| *amount > 0);
        parts.map(|(amount, place)| format!("{amount} {} {place}", self.unit)).collect()
    }

    pub fn finish_scan(&mut self) -> Result<ExitCode> {
        if self.online.finish(Wallet::restore_id())? == Standing::Open || !self.online.finish_refreshes()? {
            return Ok(self.not_known_yet("the scan is saved, and later commands carry on with it"));
        }
        let balance = self.online.wallet.balance();
        self.elsewhere(&balance).iter().for_each(|line| eprintln!("{line}"));
        if balance.tied_up > 0 && !self.online.wallet.is_up_to_date() {
            return Ok(self.not_known_yet("the scan has ended, and coins can expire until `balance` gives status 0"));
        }
        let amount = balance.available + balance.frozen + balance.tied_up;
        say(describe::closing(&Closing::Cleared { amount }, &self.unit))?;
        Ok(ExitCode::SUCCESS)
    }

    pub fn invoice(&mut self, amount: u64, memo: Option<&str>, lock_seconds: Option<u32>) -> Result<ExitCode> {
        self.order(
            |wallet| wallet.invoice(amount, memo.map(String::from), lock_seconds),
            |_, invoice| say(invoice).map(|()| ExitCode::SUCCESS),
        )
    }

    pub fn pay(&mut self, start: impl Fn(&mut Wallet) -> Result<Id, Error>) -> Result<ExitCode> {
        self.order(&start, |session, id| match session.online.finish(id)? {
            // What was so when it began may have changed, and a new order says how things stand.
            Standing::Closed(closing) if closing.is_false_start() => session.order(&start, Self::hand_over),
            _ => session.hand_over(id),
        })
    }

    fn hand_over(&mut self, id: Id) -> Result<ExitCode> {
        match self.online.finish(id)? {
            Standing::Open => Ok(self.still_open(id)),
            Standing::Handed(token) => {
                eprintln!("Hand this token over. `tallow wallet settle {id}` tells who got it, or takes it back.");
                if let Some(deadline) = self.online.wallet.deadline(id)?.and_then(describe::deadline) {
                    eprintln!("{deadline}");
                }
                say(token).map(|()| ExitCode::SUCCESS)
            }
            Standing::Closed(closing) if closing.is_false_start() => bail!(describe::closing(&closing, &self.unit)),
            Standing::Closed(closing) => {
                eprintln!("This payment is closed, so it has no token: {}", describe::closing(&closing, &self.unit));
                Ok(EXIT_REFUSED.into())
            }
        }
    }

    pub fn receive(&mut self, token: &Token, invoice: Option<Id>, evidence_path: Option<&Path>) -> Result<ExitCode> {
        let start = |wallet: &mut Wallet| match invoice {
            Some(invoice) => wallet.receive_for(token, invoice),
            None => wallet.receive(token),
        };
        self.order(start, |session, id| {
            let (mut id, mut standing) = (id, session.online.finish(id)?);
            // An open deal may have had a damaged copy of the token, or an invoice. The token then gets its own turn.
            if matches!(standing, Standing::Closed(Closing::Refused { .. })) {
                match session.online.order(start) {
                    Err(Error::NotReady) => return Ok(session.not_known_yet("nothing was started")),
                    again => id = again?,
                }
                standing = session.online.finish(id)?;
            }
            let Standing::Closed(closing) = standing else { return Ok(session.still_open(id)) };
            if closing.is_frozen_token() {
                eprintln!("not known yet: the bank has frozen the token's coins, so give it again after a thaw");
                return Ok(EXIT_NOT_KNOWN_YET.into());
            }
            let Some(received) = session.online.wallet.received(id)? else {
                return session.report_refused_token(id, &closing, invoice.is_some(), evidence_path);
            };
            session.online.finish_refreshes()?;
            if !received.is_repeat && session.online.wallet.awaits_second_swap(id)? {
                return Ok(session.not_yet_safe());
            }
            if session.online.wallet.awaits_thaw() {
                eprintln!("The words may not restore these coins until a command is run after the bank's freeze.");
            }
            describe::received(&received).iter().for_each(|remark| eprintln!("{remark}"));
            // The acknowledgement comes last, so that a run which died before it had reported is not taken for one that had.
            session.report(&closing, evidence_path)?;
            session.online.wallet.acknowledge(id)?;
            Ok(if received.is_repeat { EXIT_ALREADY_RECEIVED.into() } else { ExitCode::SUCCESS })
        })
    }

    /// A token that another copy of the wallet has received is a repeat, unless it must pay an invoice and may not have.
    fn report_refused_token(
        &mut self,
        id: Id,
        closing: &Closing,
        is_for_invoice: bool,
        evidence_path: Option<&Path>,
    ) -> Result<ExitCode> {
        let may_be_ours = matches!(closing, Closing::Refused { refusal, .. } if refusal.is(Code::AlreadySpent));
        let is_scanning = self.online.wallet.scan_gap().is_some();
        let is_unsure = is_scanning && self.online.finish(Wallet::restore_id())? == Standing::Open && may_be_ours;
        match self.online.wallet.received_by_copy(id)? {
            Some((amount, received)) if received.invoice.is_some() || !is_for_invoice => {
                describe::received(&received).iter().for_each(|remark| eprintln!("{remark}"));
                self.report(&Closing::Cleared { amount: amount.into() }, None)?;
                Ok(EXIT_ALREADY_RECEIVED.into())
            }
            None if is_unsure => {
                Ok(self
                    .not_known_yet("the token is spent, and only the wallet's scan can tell whether it has the coins"))
            }
            _ => self.report(closing, evidence_path),
        }
    }

    pub fn settle(&mut self, id: Id, wait: Duration, evidence_path: Option<&Path>) -> Result<ExitCode> {
        self.online.wait_for_payee(id, wait)?;
        match self.online.settle(id)? {
            Some(closing) => {
                self.online.finish_refreshes()?;
                let has_coins_back = matches!(closing, Closing::Back { .. } | Closing::Taken { back: 1.., .. });
                if has_coins_back && self.online.wallet.has_coins_to_move() {
                    return Ok(self.not_yet_safe());
                }
                if let Closing::Taken { evidence, .. } = &closing
                    && self.online.wallet.may_be_payees(evidence)
                {
                    eprintln!("{}", describe::KEYSET_REPLACED);
                }
                self.report(&closing, evidence_path)
            }
            None => Ok(self.still_open(id)),
        }
    }

    /// Tells of the payments that the wallet has taken back by itself.
    fn tell_taken_back(&mut self) -> Result<()> {
        for (id, closing) in self.online.wallet.taken_back()? {
            eprintln!("{}", describe::taken_back(id, &closing, &self.unit));
            self.online.wallet.acknowledge(id)?;
        }
        Ok(())
    }

    /// Gives the wallet an order, once it has caught up with the bank if the order needs that.
    fn order<T>(
        &mut self,
        give: impl Fn(&mut Wallet) -> Result<T, Error>,
        then: impl FnOnce(&mut Self, T) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        let given = self.online.order(give);
        self.tell_taken_back()?;
        let Balance { tied_up, frozen, .. } = self.online.wallet.balance();
        match given {
            Ok(given) => then(self, given),
            Err(Error::NotReady) => Ok(self.not_known_yet("nothing was started")),
            Err(Error::Funds { .. }) if tied_up > 0 => {
                Ok(self.not_known_yet("nothing was started, since an earlier swap still holds coins"))
            }
            Err(Error::Funds { needed, available }) if needed <= available + frozen => {
                eprintln!("not known yet: nothing was started, since the bank has frozen {frozen} {}", self.unit);
                Ok(EXIT_NOT_KNOWN_YET.into())
            }
            Err(locked @ Error::LockedUntil(_)) => {
                eprintln!("not known yet: nothing was started, since {locked}");
                Ok(EXIT_NOT_KNOWN_YET.into())
            }
            Err(refusal @ Error::OtherInvoice { .. }) => {
                say(format!("refused for good: {refusal}")).map(|()| EXIT_REFUSED.into())
            }
            Err(error) => bail!(error),
        }
    }

    /// Saves the evidence, if there is any and it is wanted, and then says how a deal ended.
    fn report(&self, closing: &Closing, evidence_path: Option<&Path>) -> Result<ExitCode> {
        if let (Closing::Refused { evidence, .. } | Closing::Taken { evidence, .. }, Some(path)) =
            (closing, evidence_path)
        {
            save(path, &files::encode(files::EVIDENCE_VERSION, evidence))?;
        }
        say(describe::closing(closing, &self.unit))?;
        Ok(match closing {
            Closing::Refused { .. } => EXIT_REFUSED.into(),
            Closing::Untraced | Closing::Unproven => ExitCode::FAILURE,
            _ => ExitCode::SUCCESS,
        })
    }

    fn still_open(&self, id: Id) -> ExitCode {
        self.not_known_yet(&format!("{id} is saved, and later commands carry on with it"))
    }

    fn not_yet_safe(&self) -> ExitCode {
        self.not_known_yet("the coins are in this folder, and need a second swap before the words can restore them")
    }

    fn not_known_yet(&self, state: &str) -> ExitCode {
        let doubt = Some(self.online.doubt()).filter(|it| !it.is_empty()).unwrap_or("the bank has frozen a keyset");
        eprintln!("not known yet: {state} ({doubt})");
        EXIT_NOT_KNOWN_YET.into()
    }
}
