//! Fetching signed statements.

use crate::ask_signer::Asking;
use crate::{Error, Procedure, Progress, Step, Survey};
use std::ops::Range;
use tallow_cashu::treasury::{Answer, Call, Statement};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::{Context, Day, Message, NoJob, NodeId, format_day};

/// Yields the statements of some days, in order.
#[derive(Debug)]
pub struct ReadStatements {
    first: Option<Day>,
    last: Option<Day>,
    read: Vec<Statement>,
    asking: Asking,
}

impl ReadStatements {
    /// Without `first` they begin with the bank's first, and without `last` they end with today's so far.
    pub fn new(first: Option<Day>, last: Option<Day>) -> Self {
        Self { first, last, read: Vec::new(), asking: Asking::default() }
    }

    /// The days to read, of those that the bank has `kept`.
    fn days(&self, kept: Range<Day>) -> Result<Range<Day>, String> {
        let (first, last) = (self.first.unwrap_or(kept.start), self.last.unwrap_or(kept.end - 1));
        if first.min(last) < kept.start {
            let why = "before then it did not exist, or ran a release that closed no days";
            Err(format!("this bank's statements begin with {}; {why}", format_day(kept.start)))
        } else if first.max(last) >= kept.end {
            Err(format!(
                "{} has not begun; by log time it is {}",
                format_day(first.max(last)),
                format_day(kept.end - 1)
            ))
        } else if first > last {
            Err("the first day is after the last".into())
        } else {
            Ok(first..last + 1)
        }
    }
}

impl Procedure for ReadStatements {
    type Output = Vec<Statement>;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Self::Output>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let days = self.days(leader.ledger.statement_days()).map_err(Error::Refused)?;
        // A recovery, or a leap back in log time, may have come between two pages.
        let generation = leader.ledger.view.generation.number;
        if self.read.iter().zip(days.start..).any(|(it, day)| it.generation != generation || it.date != format_day(day))
        {
            (self.read, self.asking) = Default::default();
        }
        // Midnight may have come since the last page, whose last day was not over.
        let has_more = (self.read.len() as u64) < days.end - days.start;
        self.read.pop_if(|day| has_more && !day.closed);
        let (done, total) = (self.read.len() as u64, days.end - days.start);
        if done >= total {
            return Ok(Step::Done(std::mem::take(&mut self.read)));
        }
        self.asking.ask(Call::Statements(days.start + done..days.end), bank, cx);
        let text = match self.asking.doubt {
            Some(Doubt::NotArchived) => "waiting for the archive, which must hold the books before a signer signs them",
            _ => "waiting for a signer to sign the statements",
        };
        Ok(Step::Working(Progress { text: text.into(), done, total }))
    }

    fn handle(&mut self, _: NodeId, message: &Message) {
        if let Some(Answer::Statements(page)) = self.asking.hear(message) {
            self.read.extend_from_slice(&page);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admin;
    use std::time::Duration;
    use tallow_protocol::message::operation::{Outcome, Ping, Pong, Replies};
    use tallow_protocol::message::sequencer_admin::{self as admin, Order, OrderReply, Replica, Standing, Status};
    use tallow_protocol::{Command, Event, Machine, fixture};

    #[test]
    fn a_day_that_ends_while_it_is_read_is_read_again() {
        let mut leader = crate::fixture::leader_status(NodeId(1), fixture::view(1));
        leader.replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
        leader.ledger.apply_command(1, &Command::OpenDaybook);
        let (mut reader, mut cx) =
            (Admin::new(ReadStatements::new(None, None), fixture::view(1).members), Context::new(1));
        let mut page_on_its_way = None;
        while cx.halted.is_none() {
            if let Some((_, event)) = page_on_its_way.take_if(|(due, _)| cx.now >= *due) {
                reader.handle(event, &mut cx);
            }
            cx.now += Duration::from_millis(25);
            reader.flush(&mut cx);
            for (to, message) in std::mem::take(&mut cx.messages) {
                let answer = match message {
                    Message::Order(Order { id, .. }) => {
                        let standing = if to.node.0 == 1 { Standing::Leader } else { Standing::Follower };
                        let outcome = admin::Outcome::Status(Box::new(Status { standing, ..leader.clone() }));
                        OrderReply { id, outcome }.into()
                    }
                    Message::Ping(Ping { id, .. }) => Pong { id, ready: true, ..Pong::default() }.into(),
                    Message::Requests(requests) => {
                        let page = Answer::Statements(leader.ledger.statements(leader.ledger.statement_days()));
                        leader.ledger.apply_command(2, &Command::Time(fixture::START + 24 * 60 * 60));
                        let reply = Replies::from_iter([(requests.start[0].0, Outcome::Treasury(page.into()))]);
                        page_on_its_way = Some((cx.now + Duration::from_secs(1), Event::Message(to, reply.into())));
                        continue;
                    }
                    _ => continue,
                };
                reader.handle(Event::Message(to, answer), &mut cx);
            }
        }
        assert_eq!(Vec::from_iter(reader.finish().unwrap().iter().map(|day| day.closed)), [true, false]);
    }
}
