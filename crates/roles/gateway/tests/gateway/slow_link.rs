//! A link that carries less than the signers offer room for.

use crate::rig::{Rig, payment};

/// load-3. The link carries 100 payments a second, and ten times that is offered.
#[test]
fn a_full_link_clears_nine_tenths_of_its_rate() {
    let mut rig = Rig::new();
    rig.link_steps = 10;
    for n in 0..20_000 {
        rig.post_from(n, "/v1/swap", payment(n));
        rig.run(1);
    }
    let cleared = rig.responses.values().filter(|(_, response)| response.status == 200).count();
    assert!(cleared >= 1800, "{cleared} of 2,000 cleared");
}
