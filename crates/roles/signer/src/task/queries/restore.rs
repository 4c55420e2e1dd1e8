//! A restore: signs again the outputs that a spend has paid for, at the amounts that it paid for.

use crate::keyring::KeyName;
use crate::task::queries::survey::Survey;
use crate::task::{Known, Need, Progress, Setting, Stop, blind_signature, on_curve, within_limit};
use crate::work::{Decoded, Raw};
use tallow_cashu::{BlindedMessage, Code, RestoreRequest, RestoreResponse};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, EpochTable, Table};

#[derive(Default)]
pub(in crate::task) struct Restore {
    epochs: Vec<EpochNumber>,
    points: Vec<Decoded>,
    survey: Survey,
    paid: Vec<BlindedMessage>,
}

impl Restore {
    pub fn start(request: &RestoreRequest, known: &Known) -> Result<(Self, Need), Stop> {
        within_limit(request.outputs.len(), Code::TooManyOutputs, "outputs")?;
        let epochs = request.outputs.iter().map(|output| known.epoch_of(&output.id)).collect::<Result<_, _>>()?;
        let need = Need::Decode(request.outputs.iter().map(|output| Raw::Point(Table::Outputs, output.b)).collect());
        Ok((Self { epochs, ..Self::default() }, need))
    }

    pub fn advance(&mut self, progress: Progress, request: &RestoreRequest, setting: &Setting) -> Result<Need, Stop> {
        match progress {
            Progress::Decoded(decoded) => {
                self.points = on_curve(decoded)?.into_vec();
                let lookup = |(b, &epoch): (&Decoded, _)| Lookup {
                    key: b.key,
                    scope: Scope::EpochTable(EpochTable { epoch, table: Table::Outputs }),
                };
                let need;
                (self.survey, need) =
                    Survey::start(self.points.iter().zip(&self.epochs).map(lookup).collect(), setting.refreshed);
                Ok(need)
            }
            Progress::Signed(signed) => {
                let outputs = std::mem::take(&mut self.paid);
                let signed = outputs.iter().zip(&signed);
                let signatures =
                    signed.map(|(output, signed)| blind_signature(output.id, output.amount, signed)).collect();
                Ok(Need::Reply(Outcome::Restored(RestoreResponse { outputs, signatures })))
            }
            progress => self.survey.advance(progress).map_or_else(|| self.sign_paid(request), Ok),
        }
    }

    fn sign_paid(&mut self, request: &RestoreRequest) -> Result<Need, Stop> {
        let mut to_sign = Vec::new();
        for (index, answer) in self.survey.answers.iter().enumerate() {
            match answer {
                Answer::Found(record) => {
                    let name = KeyName { epoch: self.epochs[index], denomination: record.denomination };
                    to_sign.push((name, self.points[index].point));
                    self.paid.push(BlindedMessage { amount: record.denomination.amount(), ..request.outputs[index] });
                }
                Answer::Absent => {}
                Answer::Archived | Answer::Tombstone => return Err(Doubt::TooOld.into()),
                Answer::Unavailable | Answer::Unrestored => return Err(Doubt::Unavailable.into()),
            }
        }
        Ok(Need::SignAgain(to_sign.into()))
    }
}
