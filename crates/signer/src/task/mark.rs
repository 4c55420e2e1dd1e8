//! Takes the mark that the treasury kept, and gives it a new one.
//!
//! The signer adds the old mark to its own, and every barrier carries those. So the answer comes only from a leader whose
//! log holds it, and a bank that lacks it stops.

use super::treasury::{authorized, reply};
use super::{Known, Need, Progress, Stop, unexpected};
use crate::work::{Check, Checked};
use smallvec::smallvec;
use tallow_cashu::treasury::{Answer, MarkQuery, SignedMark};
use tallow_cashu::{Code, Refusal};

pub(super) enum MarkExchange {
    Checking,
    Showing,
    Confirmed,
    Attesting(String),
}

impl MarkExchange {
    pub fn start(query: &MarkQuery, known: &Known) -> (Self, Need) {
        let bank = known.view.charter.receipt_key;
        let caller = Check::treasury(known.view, MarkQuery::digest(&bank, query.seen.as_ref()), query.signature);
        let is_ours = query.seen.iter().map(|seen| Check::Signature {
            keys: vec![bank],
            digests: vec![SignedMark::digest(&seen.mark)],
            signature: Some(seen.signature),
        });
        (Self::Checking, Need::Check([caller].into_iter().chain(is_ours).collect()))
    }

    pub fn advance(&mut self, progress: Progress, query: &MarkQuery) -> Result<Need, Stop> {
        let need;
        (*self, need) = match (&*self, progress) {
            (Self::Checking, Progress::Checked(results)) => {
                authorized(&results[..1])?;
                let is_signed = results.iter().all(|result| *result == Checked::Holds);
                let foreign = || Refusal::new(Code::Malformed, "the mark is damaged, or not this bank's");
                let seen = query.seen.as_ref().map(|seen| seen.decode().filter(|_| is_signed).ok_or_else(foreign));
                (Self::Showing, Need::Mark(seen.transpose()?))
            }
            (Self::Showing, Progress::Mark(_)) => (Self::Confirmed, Need::Refresh),
            (Self::Confirmed, Progress::Refreshed(_)) => (Self::Confirmed, Need::Mark(None)),
            (Self::Confirmed, Progress::Mark(furthest)) => {
                let mark = SignedMark::encode(&furthest);
                let digest = SignedMark::digest(&mark);
                (Self::Attesting(mark), Need::Attest(smallvec![digest]))
            }
            (Self::Attesting(mark), Progress::Attested(signatures)) => {
                return Ok(reply(Answer::Mark(SignedMark { mark: mark.clone(), signature: signatures[0] })));
            }
            (_, progress) => unexpected(&progress),
        };
        Ok(need)
    }
}
