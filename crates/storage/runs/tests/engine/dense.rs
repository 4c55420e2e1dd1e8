//! A store so dense that most runs cover only a few slots, as those of a large one do.

use crate::model;
use crate::rig::Rig;
use tallow_cashu::Hex;
use tallow_protocol::message::read::{Lookup, Read, Scope};
use tallow_protocol::{EpochState, Record, Slots, Table};
use tallow_runs::{Config, Findings};

const HELD: Slots = Slots { first: 0, last: 0x3ff };

fn serial(epoch: u32, n: u64) -> Record {
    let mut record = model::record(epoch, Table::Serials, n);
    record.key.0[0] &= 3;
    record
}

/// Asks in one search about every key so far, and as many that are absent.
fn check_search(rig: &mut Rig, count: u64) {
    let lookups = (0..2 * count).map(|n| Lookup { key: serial(1, n).key, scope: Scope::AllSerials });
    let read = Read::new(0, Hex([0; 16]), 0, lookups.collect());
    let mut search = rig.engine.search(&read, 0..read.lookups.len(), &HELD.into());
    search.run(u64::MAX);
    let Findings { mut answers, cold, .. } = rig.engine.finish_search(search);
    for (origin, read) in cold {
        answers[usize::from(origin.index)] = rig.engine.finish_read(read.run());
    }
    for (lookup, answer) in read.lookups.into_iter().zip(answers) {
        assert_eq!(answer, rig.model.answer(lookup), "{lookup:?}");
    }
}

#[test]
fn narrow_runs_and_wide_ones_answer_together_and_add_up() {
    let mut rig = Rig::new(1, Config { memory_bytes: 1 << 20, ..Config::tiny() });
    rig.engine.retain(&[HELD]);
    for n in 0..2000 {
        let epoch = 1 + n as u32 / 500;
        rig.insert(serial(epoch, n));
        if n % 250 == 249 {
            check_search(&mut rig, n + 1);
            rig.check(HELD);
            rig.advance(epoch - 1, if n % 500 < 250 { EpochState::Retired } else { EpochState::Archived });
        }
        if rig.engine.wants_checkpoint() {
            rig.save();
        }
    }
    let kept = Slots { first: 0x80, last: 0x27f };
    rig.engine.retain(&[kept]);
    rig.save();
    rig.check(kept);
    let running_totals = rig.engine.usage();
    rig.reopen().unwrap();
    rig.settle();
    assert_eq!(rig.engine.usage(), running_totals);
    assert!(running_totals.runs > 8, "{running_totals:?}");
}
