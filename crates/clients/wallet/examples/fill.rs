//! Gives a wallet many paid sales, each with its token and its event, so that commands can be timed on a long history.
//!
//! Usage: `fill FOLDER COUNT`, on a wallet that holds some coins. The sales are made up, and bring no money.

use anyhow::{Context, Result};
use tallow_cashu::Hex;
use tallow_cashu::token::Coin;
use tallow_disk::OsDisk;
use tallow_wallet::{Ending, Import, Key, MAIN, Order, Receive, Sale, Task, Wallet, random};

const BATCH: usize = 20_000;

fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).context("usage: fill FOLDER COUNT");
    let (disk, count): (_, usize) = (OsDisk::new(argument(1)?)?, argument(2)?.parse()?);
    let mut wallet = Wallet::open(&disk, random())?;
    let model = wallet.with_shop(MAIN, |shop| Ok(shop.coins()))?.pop().context("the wallet has no coin")?;
    let sale = |_| {
        let (id, amount) = (Hex(std::array::from_fn(|_| fastrand::u8(..))), model.amount);
        let coins = vec![Coin { secret: Hex(random()).to_string(), ..model.clone() }];
        let receive = Receive { coins, amount, invoice: Some(id), ..Receive::default() };
        let paid =
            |task| Order { ending: Some(Ending::Cleared { amount, by_copy: false }), ..Order::new(None, 0, task) };
        [(Key::In(id), paid(Task::Sale(Sale::default()))), (receive.key(), paid(Task::Receive(receive)))]
    };
    for first in (0..count).step_by(BATCH) {
        let orders = (first..count.min(first + BATCH)).flat_map(sale).collect();
        wallet.with_shop(MAIN, |shop| shop.import(Import { orders, ..Import::default() }))?;
    }
    Ok(())
}
