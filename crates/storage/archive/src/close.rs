//! A recovery's fence. It takes the log's next number, for which it may have to race a leader that is still clearing payments.

use crate::log::{Tip, TipState};
use crate::{Appended, Archive, Error, Fetched};
use tallow_protocol::Generation;

/// How often one call reads on after it has lost a number, and how many objects it reads at a time.
const CHASES: usize = 64;
const READ_AHEAD: u64 = 4;

impl Archive {
    /// Shuts out every writer of an earlier generation, and returns the end of all that those will ever write.
    ///
    /// It is `None` if they kept getting in first. Call it again.
    pub fn close(&self, generation: Generation) -> Result<Option<Tip>, Error> {
        let mut tip = self.tip()?;
        if tip.state.fence >= generation {
            return Ok(Some(tip));
        }
        // The recovery may go on from a log that has lifted the limit.
        let closing = |tip: &Tip| TipState { fence: generation, at_risk: None, ..tip.state.clone() };
        let mut appended = self.append(&tip, closing(&tip), Vec::new(), None)?;
        // A busy leader takes a number in each round trip, and finding the end anew takes six. So this follows it by reads alone,
        // and creates as soon as one finds nothing.
        for _ in 0..CHASES {
            if appended != Appended::Taken {
                break;
            }
            let (last, may_be_end) = self.read_on(&tip)?;
            // Another recovery's object may be the last that can stand past a hole, so the end must be found anew.
            if last.state.fence != tip.state.fence {
                break;
            }
            tip = last;
            if may_be_end && let Some(object) = self.create_after(&tip, closing(&tip), Vec::new(), None)? {
                appended = self.confirm(&object)?;
            }
        }
        Ok(if let Appended::Done(tip) = appended { Some(*tip) } else { None })
    }

    /// The last of a few objects that follow on from `tip`, or else that one, and whether it was the last that the reads found.
    fn read_on(&self, tip: &Tip) -> Result<(Tip, bool), Error> {
        let numbers = Vec::from_iter(tip.number + 1..=tip.number + READ_AHEAD);
        let mut last = tip.clone();
        for (&number, object) in numbers.iter().zip(self.read_log(&numbers)?) {
            match object {
                Fetched::Sound(header, object) if object.previous == last.header => {
                    last = Tip { number, state: object.state, header: Some(header), ..Tip::default() };
                }
                _ => break,
            }
        }
        let may_be_end = last.number - tip.number < READ_AHEAD;
        Ok((last, may_be_end))
    }
}
