//! Small made-up values for the tests of every role.

use crate::{
    Charter, Claim, EpochNumber, Key, Kind, Member, NodeId, Placement, Role, Schedule, Terms, Timestamp, View, Write,
};
use tallow_cashu::{Denomination, Hex, SpendId};

/// When the bank of [`view`] was created.
pub const START: Timestamp = 1_800_000_000;

/// A new bank in three zones with epochs of 10 s, spendable for 20 s and retried for 20 s more.
///
/// Its sequencers are nodes 1 to 3, its signers 4 to 6, its gateways 7 to 9, and its stores follow. A node is in
/// zone `(id - 1) % 3`. There are two ranges for each store of a zone.
pub fn view(stores_per_zone: u16) -> View {
    let roles = [Role::Sequencer, Role::Signer, Role::Gateway].into_iter();
    let roles = roles.chain(std::iter::repeat_n(Role::Store, stores_per_zone.into())).flat_map(|role| [role; 3]);
    let member = |(role, id): (Role, u32)| Member {
        id: NodeId(id),
        name: format!("{}-{id}", role.name()),
        role,
        zone: format!("zone-{}", (id - 1) % 3),
        address: format!("node-{id}.invalid:1"),
    };
    let members = roles.zip(1..).map(member).collect();
    let stores = [10, 11, 12].map(|first| (first..).step_by(3).take(stores_per_zone.into()).map(NodeId).collect());
    let charter = Charter { bank: Hex([1; 16]), unit: "sat".into(), receipt_key: Hex([2; 33]) };
    let schedule = Schedule { active: 10, spendable: 20, retry_window: 20 };
    let terms = Terms { name: "Test bank".into(), schedule, ..Terms::default() };
    let placement = Placement::even(2 * stores_per_zone, &stores);
    View::genesis(charter, terms, Hex([3; 16]), Hex([4; 33]), members, placement, START)
}

/// Adds this many spare sequencers to each zone of a [`view`]'s members, with the next ids.
pub fn add_spares(members: &mut Vec<Member>, counts: [usize; 3]) {
    for voter in (0..3).flat_map(|voter| std::iter::repeat_n(voter, counts[voter])) {
        let id = members.len() as u32 + 1;
        let (name, address) = (format!("sequencer-{id}"), format!("node-{id}.invalid:1"));
        members.push(Member { id: NodeId(id), name, address, ..members[voter].clone() });
    }
}

/// The `n`th of an endless list of uniform keys.
pub fn key(n: u64) -> Key {
    let mut key = Key([0; Key::BYTES]);
    fastrand::Rng::with_seed(n).fill(&mut key.0);
    key
}

/// A write of the `n`th key. `amount` must be a power of two.
pub fn write(kind: Kind, epoch: EpochNumber, n: u64, amount: u64) -> Write {
    Write { epoch, key: key(n), kind, denomination: Denomination::of(amount).expect("a power of two"), witness: None }
}

/// A claim whose spend id follows from its keys.
pub fn claim(writes: impl IntoIterator<Item = Write>) -> Claim {
    let writes: smallvec::SmallVec<[Write; 2]> = writes.into_iter().collect();
    let mut spend = [0; 32];
    for (index, byte) in writes.iter().flat_map(|write| write.key.0).enumerate() {
        spend[index % 32] ^= byte;
    }
    Claim { spend: SpendId(Hex(spend)), writes, ..Claim::blank() }
}
