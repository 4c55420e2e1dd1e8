//! Questions as HTTP requests, and responses as answers.

use super::history::{Answer, Form, Question, Spend};
use super::treasury;
use crate::report::require;
use crate::{Call, Dice, Violation, World};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tallow_cashu::treasury::{MeltRequest, MintRequest, QuoteState, Redemption};
use tallow_cashu::{Backing, BlindSignature, BlindedMessage, Code, Proof, RestoreRequest, Spent, SwapRequest, lock};
use tallow_cashu::{Hex, Sale, SalesRequest, SalesResponse};
use tallow_gateway::Response;
use tallow_protocol::message::operation::Doubt;
use tallow_wallet::Outcome;

/// Notes in the question whatever is particular to this sending of it.
pub(super) fn call(question: &mut Question, spends: &[Spend], world: &mut World) -> Call {
    match question {
        Question::Spend { spend, spoiled, outputs } => spend_call(&spends[*spend], *spoiled, outputs, world),
        Question::Status(request) => Call::post("/v1/checkstate", request),
        Question::Restore(outputs) => Call::post("/v1/restore", &RestoreRequest { outputs: outputs.clone() }),
        Question::Sales(sales) => Call::post("/v1/sales", &SalesRequest { sales: sales.clone() }),
        Question::Quote(spend) => treasury::quote_call(&spends[*spend].form),
        Question::Deposits { after, key } => treasury::deposits_call(*after, key, world),
        Question::Payouts { after, key } => treasury::payouts_call("/v1/treasury/payouts", *after, key, world),
        Question::Doubtful { after, key } => treasury::payouts_call("/v1/treasury/doubtful", *after, key, world),
        Question::Acknowledge { through, key } => treasury::acknowledge_call(*through, key, world),
        Question::Mark { seen, key, .. } => treasury::mark_call(seen.clone(), key, world),
    }
}

/// One spelling of a spend. Order and the spelling of witnesses must make no difference.
fn spend_call(spend: &Spend, spoiled: bool, sent: &mut Vec<BlindedMessage>, world: &mut World) -> Call {
    let mut inputs: Vec<Proof> = spend.inputs.iter().map(|input| input.proof.clone()).collect();
    let mut outputs = spend.messages();
    if world.random.percent(30) {
        world.random.shuffle(&mut inputs);
        // The order in which a melt commits decides the amounts of its blanks.
        let is_free =
            !matches!(spend.form, Form::Melt(_)) || spend.collected && world.observer.lost_spends().is_empty();
        if is_free && spend.signature.is_none() {
            world.random.shuffle(&mut outputs);
        }
        inputs.iter_mut().filter_map(|input| input.witness.as_mut()).for_each(|witness| witness.push(' '));
    }
    match inputs.first_mut().filter(|_| spoiled) {
        // The fee depends on an input's kind.
        Some(Proof { backing, .. }) if world.random.percent(60) => {
            let (c, is_note) = (spend.inputs[0].y, backing.coin().is_none());
            *backing = match world.random.u8(..4) {
                0 => Backing::Recoup { c, r: Hex([1; 32]) },
                _ if is_note => Backing::Recoup { c, r: Hex([0xff; 32]) },
                _ => Backing::Note(Hex([0; 64])),
            };
        }
        Some(Proof { witness: witness @ Some(_), .. }) => *witness = Some(lock::Witness::default().to_json()),
        Some(Proof { backing: Backing::Coin(c) | Backing::Recoup { c, .. }, .. }) => *c = spend.inputs[0].y,
        Some(Proof { backing: Backing::Note(signature), .. }) => signature.0[63] ^= 1,
        None => {}
    }
    sent.clone_from(&outputs);
    let sale = if spoiled {
        world.random.bool().then(|| Sale { name: Hex(world.random.bytes()), expiry: None })
    } else {
        spend.sale
    };
    match spend.form.clone() {
        Form::Swap => swap_call(&SwapRequest { inputs, outputs, sale: sale.map(Into::into) }),
        Form::Redemption => {
            let signature = spend.signature.expect("a redemption is signed");
            Call::post("/v1/treasury/redeem", &Redemption { inputs, outputs, again: false, signature })
        }
        Form::Deposit { order, .. } => Call::post("/v1/treasury/deposit", &order),
        Form::Cancel(_, order) => Call::post("/v1/treasury/cancel", &order),
        Form::Reject { order, .. } => Call::post("/v1/treasury/reject", &order),
        Form::Mint(quote) => {
            let signature = spend.signature.or(world.random.percent(20).then_some(Hex([0; 64])));
            Call::post("/v1/mint/treasury", &MintRequest { quote, outputs, signature })
        }
        Form::Melt(quote) => {
            let amount = world.random.pick(&[0, 1, 3, 1 << 63]);
            let blanks = outputs.iter().map(|output| BlindedMessage { amount, ..*output });
            Call::post("/v1/melt/treasury", &MeltRequest { quote, inputs, outputs: Some(blanks.collect()) })
        }
    }
}

/// A quarter of the swaps go in a batch, behind a copy of themselves and a malformed neighbour.
fn swap_call(swap: &SwapRequest) -> Call {
    if swap.outputs.first().is_some_and(|output| output.b.0[32] < 64) {
        return Call::post("/v1/swaps", &serde_json::json!({ "swaps": [swap, {}, swap] }));
    }
    Call::post("/v1/swap", swap)
}

/// The last result of a response to a batch. Any other response stays as it is.
pub(super) fn unbatched(response: Response) -> Response {
    if !response.body.starts_with(br#"{"results":"#) {
        return response;
    }
    let batch: serde_json::Value = serde_json::from_slice(&response.body).expect("a batch's response is JSON");
    let last = &batch["results"][2];
    let status = u16::deserialize(&last["status"]).expect("each swap of a batch has a result");
    Response { status, body: last["body"].to_string().into(), ..response }
}

#[derive(Deserialize)]
struct Signatures {
    #[serde(alias = "change", default)]
    signatures: Vec<BlindSignature>,
}

#[derive(Deserialize)]
struct States {
    states: Vec<State>,
}

#[derive(Deserialize)]
struct State {
    state: String,
    #[serde(flatten)]
    spent: Spent,
}

#[derive(Deserialize)]
struct Quote {
    state: QuoteState,
}

/// `None` if the response is no answer.
pub(super) fn answer(question: &Question, response: &Response) -> Result<Option<Answer>, Violation> {
    let (status, body) = (response.status, &response.body[..]);
    let outcome = match question {
        Question::Spend { outputs, .. } if !outputs.is_empty() => {
            Outcome::from_http(status, body).map(|it: Signatures| Answer::Cleared(it.signatures))
        }
        Question::Spend { .. } | Question::Acknowledge { .. } => {
            Outcome::from_http(status, body).map(|_: IgnoredAny| Answer::Cleared(Vec::new()))
        }
        Question::Restore(_) => Outcome::from_http(status, body).map(Answer::Restored),
        Question::Status(_) => Outcome::from_http(status, body).map(|States { states }| {
            Answer::States(states.into_iter().map(|it| (it.state != "UNSPENT").then_some(it.spent)).collect())
        }),
        Question::Sales(_) => Outcome::from_http(status, body).map(|it: SalesResponse| Answer::Sales(it.states)),
        Question::Quote(_) => Outcome::from_http(status, body).map(|Quote { state }| Answer::Quote(state)),
        Question::Deposits { .. } => Outcome::from_http(status, body).map(Answer::Deposits),
        Question::Payouts { .. } => Outcome::from_http(status, body).map(Answer::Payouts),
        Question::Doubtful { .. } => Outcome::from_http(status, body).map(Answer::Doubtful),
        Question::Mark { .. } => Outcome::from_http(status, body).map(Answer::Mark),
    };
    Ok(match outcome {
        Outcome::Cleared(answer) => Some(answer),
        Outcome::Refused(refused) => {
            // These clients sign every locked mint, so only the core system can get this code.
            require!(!refused.is(Code::SignatureInvalid), Contradicted, "bad credentials got a final refusal");
            Some(Answer::Refused(refused))
        }
        // They never sign a report again either, so bad credentials are the end of it, and are judged as a refusal is.
        Outcome::Unknown(_)
            if status == 403
                && let Outcome::<()>::Refused(why) = Outcome::from_http(400, body) =>
        {
            require!(why.is(Code::SignatureInvalid), WrongAnswer, "a 403 is only for bad credentials, not {why:?}");
            Some(Answer::Refused(why))
        }
        Outcome::Unknown(_) if *response == Doubt::TooOld.into() => Some(Answer::TooOld),
        Outcome::Unknown(_) if *response == Doubt::NotExpired.into() => Some(Answer::NotExpired),
        Outcome::Unknown(_) if *response == Doubt::NotPaid.into() => Some(Answer::Quote(QuoteState::Unpaid)),
        Outcome::Unknown(reason) => {
            require!(status == 503, WrongAnswer, "{reason}");
            None
        }
    })
}
