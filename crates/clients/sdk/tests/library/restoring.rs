//! The requests that a restore takes, each of which costs a phone a round trip.

use crate::world::{World, available, done};
use pollster::block_on;

/// pouch-6
#[test]
fn past_payments_are_rebuilt_together() {
    let world = World::new(0);
    let (mut lost, mut payee) = (world.app(30_000), world.phone().create());
    let tokens = Vec::from_iter((0..60).map(|id| block_on(lost.send(&id.to_string(), 1 + id)).unwrap().token.unwrap()));
    for (id, token) in tokens.iter().enumerate().step_by(2) {
        done(block_on(payee.receive(&id.to_string(), token, None)));
    }
    world.paths.take();
    let mut app = world.phone().restore(&mut lost);
    let requests = world.paths.take().len();
    assert!(requests < 30, "{requests}");
    assert_eq!((available(&mut app), block_on(app.balance()).unwrap().open.len()), (available(&mut lost), 30));
    for (id, token) in (0..).zip(tokens) {
        assert_eq!(block_on(app.send(&id.to_string(), 1 + id)).unwrap().token, Some(token));
    }
}

/// tinker-4
#[test]
fn a_restore_in_steps_asks_what_it_would_ask_in_one_call() {
    let world = World::new(0);
    let mut lost = world.app(100);
    for id in ["1", "2"] {
        world.bank().now += 1;
        world.bank().rotate();
        done(block_on(lost.receive(id, &world.issue(100), None)));
    }
    let mut app = world.phone().restore(&mut lost);
    world.paths.take();
    let (began, mut steps) = (std::time::Instant::now(), 0);
    while block_on(app.continue_restore()).unwrap() {
        steps += 1;
    }
    // The wallet asks again every three seconds.
    let due = 2 + began.elapsed().as_secs() as usize / 3;
    let asked = world.paths.take().iter().filter(|path| *path == "/v1/time").count();
    assert!(steps > 5 && asked <= due, "{asked} times in {steps} steps");
    assert_eq!(available(&mut app), 300);
}
