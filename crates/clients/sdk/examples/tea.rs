//! Alice buys a tea, and then takes back a payment that never reached its payee.
//!
//!     tallow dev --dir bank &
//!     cargo run -p tallow-sdk --example tea -- http://127.0.0.1:3338 wallets "$(tallow issue --dir bank 100)"

use std::error::Error;
use std::path::Path;
use tallow_sdk::{Options, Outcome, Status, Wallet};

/// Repeats a call until its outcome is known. That is safe, since the call has an id.
fn insist(mut call: impl FnMut() -> tallow_sdk::Result<Outcome>) -> Result<Outcome, Box<dyn Error>> {
    for _ in 0..5 {
        let outcome = call()?;
        match outcome.status {
            Status::Done => return Ok(outcome),
            Status::Refused => return Err(outcome.reason.unwrap_or_default().into()),
            Status::Unknown => eprintln!("not known yet: {}", outcome.reason.unwrap_or_default()),
        }
    }
    Err("the outcome is still not known".into())
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, folder, money] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give the bank's URL, a new folder and a token".into());
    };
    let (options, folder) = (Options::new([url]), Path::new(folder));
    let mut alice = Wallet::create(folder.join("alice"), &options)?;
    let mut cafe = Wallet::create(folder.join("cafe"), &options)?;
    _ = insist(|| alice.receive("pocket money", money, None))?;

    let invoice = cafe.invoice("order 1", 21, Some("One tea"), None)?;
    let token = insist(|| alice.pay("tea", &invoice))?.token.unwrap_or_default();
    _ = insist(|| cafe.receive("order 1", &token, Some(&invoice)))?;
    println!("tea: {:?}", insist(|| alice.settle("tea", None))?.state);

    _ = insist(|| alice.send("tip", 5))?;
    println!("tip: {:?}", insist(|| alice.settle("tip", None))?.state);
    println!("Alice has {}, and the cafe {}", alice.balance()?.available, cafe.balance()?.available);
    Ok(())
}
