//! The bank's terms: `[bank]`, `[epochs]` and `[limits]`.

use super::{Checker, Plan, syntax};
use crate::Error;
use std::path::Path;
use tallow_protocol::{Charter, Limits, Schedule, Terms};
use toml::Spanned;

/// JavaScript's numbers, and so most readers of JSON, count exactly up to here. More is nearly always a slip of the hand.
const OUTSTANDING_BY_DEFAULT: u64 = (1 << 53) - 1;
/// Every node keeps the terms, and every wallet reads them.
const CONTACTS_MAX: usize = 10;

impl Plan {
    /// Refuses a plan that changes what was fixed when its bank was created. `path` is its file.
    pub fn refuse_other_charter(&self, Charter { unit, .. }: &Charter, path: &Path) -> Result<(), Error> {
        let cause = format!("unit cannot change once a bank exists, and this one's is {unit:?}");
        if *unit == self.unit { Ok(()) } else { Err(Error::file(path, cause)) }
    }
}

impl Checker<'_> {
    pub(super) fn terms(&mut self, file: &syntax::File) -> Terms {
        let syntax::Bank { name, contacts, notice, fee_ppk, dev, .. } = &file.bank;
        if let Some(extra) = contacts.values().nth(CONTACTS_MAX) {
            self.refuse(extra.span(), format!("a bank may have at most {CONTACTS_MAX} contacts"));
        }
        let contact =
            |(method, info)| (self.printable(method, "a contact's method", 32), self.printable(info, "a contact", 200));
        let contacts = contacts.iter().map(contact).collect();
        let syntax::Limits { deposit, payout, issue, outstanding } = file.limits;
        Terms {
            name: self.printable(name, "the bank's name", 100),
            contacts,
            notice: notice
                .as_ref()
                .filter(|it| !it.get_ref().is_empty())
                .map(|it| self.printable(it, "the notice", 1000)),
            fee_ppk: (*fee_ppk).into(),
            schedule: self.schedule(&file.epochs, *dev),
            limits: Limits {
                deposit,
                payout,
                issue,
                outstanding: outstanding.or((!dev).then_some(OUTSTANDING_BY_DEFAULT)),
            },
        }
    }

    fn printable(&mut self, given: &Spanned<String>, what: &str, most: usize) -> String {
        let text = given.get_ref();
        if !(1..=most).contains(&text.trim().chars().count()) || text.contains(char::is_control) {
            self.refuse(given.span(), format!("{what} must be 1 to {most} printable characters, on one line"));
        }
        text.clone()
    }

    fn schedule(&mut self, epochs: &syntax::Epochs, dev: bool) -> Schedule {
        let usual = Schedule::default();
        let schedule = Schedule {
            active: self.seconds(&epochs.active).unwrap_or(usual.active),
            spendable: self.seconds(&epochs.spendable).unwrap_or(usual.spendable),
            retry_window: self.seconds(&epochs.retry_window).unwrap_or(usual.retry_window),
        };
        if let Some(given) = &epochs.retry_window
            && schedule.retry_window < Schedule::RETRY_WINDOW_PROMISED
            && !dev
        {
            let cause = "retries are promised for 30 days after expiry; only a bank with `dev = true` may go below";
            self.refuse(given.span(), cause);
        }
        schedule
    }
}
