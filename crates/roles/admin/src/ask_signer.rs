//! Asks signers for something that only they can answer, as a gateway would.

use crate::Survey;
use std::time::Duration;
use tallow_cashu::treasury::{Answer, Call};
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome, RequestId, Requests};
use tallow_protocol::{Context, Message, NoJob, Role};

/// How long a signer is given before another is asked.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// Payments go first.
const CHARGE: Charge = Charge { lane: Lane::Status, work: 100 };

/// The copies of one call that have been sent, and when to send another.
#[derive(Debug, Default)]
pub(crate) struct Asking {
    asked: Vec<RequestId>,
    ask_at: Duration,
    /// Why a signer last gave no answer.
    pub doubt: Option<Doubt>,
}

impl Asking {
    /// Sends the call to a signer that is ready, if that is due. The call must stay the same until it has its answer.
    pub fn ask(&mut self, call: Call, bank: &Survey, cx: &mut Context<NoJob>) {
        let signers = bank.members().iter().filter(|member| member.role == Role::Signer);
        let ready: Vec<_> =
            signers.filter_map(|it| Some((it.id, bank.signer(it.id).filter(|pong| pong.ready)?))).collect();
        let Some((signer, pong)) = cx.random.choice(ready).filter(|_| cx.now >= self.ask_at) else { return };
        let id = cx.random.u64(..);
        let start = vec![(id, CHARGE, Operation::Treasury(call.into()).into())];
        cx.send(signer, Requests { start, sent_after: pong.moment(), ..Requests::default() });
        self.asked.push(id);
        self.ask_at = cx.now + ANSWER_WAIT;
    }

    /// The answer, if the message has it. It is then ready for another call.
    pub fn hear(&mut self, message: &Message) -> Option<Answer> {
        let Message::Replies(replies) = message else { return None };
        let answer = replies.outcomes.iter().find_map(|(id, outcome)| match outcome {
            Outcome::Treasury(answer) if self.asked.contains(&id) => Some(*answer),
            Outcome::Unknown(doubt) if self.asked.contains(&id) => {
                self.doubt = Some(doubt);
                None
            }
            _ => None,
        });
        answer.inspect(|_| *self = Self::default())
    }
}
