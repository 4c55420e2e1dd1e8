//! Signs statements. Their figures come from the leader, so whoever asks cannot choose what is signed.

use crate::task::{Known, Need, Progress, Stop, treasury, unexpected};
use std::ops::Range;
use tallow_cashu::treasury::{Answer, Statement};
use tallow_protocol::{Day, message::operation::Doubt};

/// The statements that await their signatures.
#[derive(Default)]
pub(in crate::task) struct Statements(Vec<Statement>);

impl Statements {
    /// It begins with a refresh.
    pub fn advance(&mut self, progress: Progress, days: &Range<Day>, known: &Known) -> Result<Need, Stop> {
        Ok(match progress {
            Progress::Refreshed(position) => Need::Statements(position, days.clone()),
            Progress::Statements(none) if none.is_empty() => treasury::reply(Answer::Statements(none)),
            Progress::Statements(days) if days[0].bank != known.receipt_key() => return Err(Doubt::Unavailable.into()),
            Progress::Statements(unsigned) => {
                let successors = Statement::write_successors(&known.keyring.successors);
                self.0 = unsigned.into_iter().map(|day| Statement { successors: successors.clone(), ..day }).collect();
                Need::Attest(self.0.iter().map(Statement::digest).collect())
            }
            Progress::Attested(_) if self.0[0].bank != known.receipt_key() => return Err(Doubt::Unavailable.into()),
            Progress::Attested(signatures) => {
                let signed = self.0.drain(..).zip(signatures).map(|(day, signature)| Statement { signature, ..day });
                treasury::reply(Answer::Statements(signed.collect()))
            }
            progress => unexpected(&progress),
        })
    }
}
