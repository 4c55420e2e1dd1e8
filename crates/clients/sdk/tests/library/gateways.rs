//! A bank with several gateways, of which some do not answer.

use crate::world::{App, BANK, World};
use pollster::block_on;
use std::time::Duration;
use tallow_sdk::{Hosted, Options};

/// Each visit to a silent gateway costs a host ten seconds, so `create` and `restore` must keep to one that has answered (pouch-7).
#[test]
fn a_new_wallet_needs_no_second_try_if_any_gateway_answers() {
    let world = World::new(0);
    let words = block_on(world.phone().create().words()).unwrap().unwrap();
    let urls = ["http://silent-1", "http://silent-2", BANK, "http://silent-3"];
    let options = Options { patience: Duration::ZERO, ..Options::new(urls) };
    for _ in 0..10 {
        block_on(App::restore(Hosted::new(world.phone()), &options, &words)).unwrap();
    }
}
