//! The drill: stolen keys forge coins while honest wallets pay, and the bank revokes them.

use crate::bank::{Bank, PATIENCE, Paid, exchange, fail, until};
use crate::keys::copy_of;
use crate::terms::{balance, open_wallet, run};
use serde_json::Value;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::treasury::Statement;
use tallow_cashu::{Backing, Code, Denomination, Hex, KeysetId};
use tallow_curve::{Backend, Blinded};
use tallow_signer::{Secrets, seed_fingerprint};
use tallow_wallet::{Client, Outcome, Swap, random};

/// Has copied a new bank's `keys.json`.
struct Thief(Value, KeysetId);

impl Thief {
    fn new(bank: &Bank) -> Self {
        let keys = std::fs::read_to_string(bank.dir().join("machines/a/a-signer/keys.json")).unwrap();
        Self(keys.parse().unwrap(), bank.client().active_keyset().into_result().unwrap().info.id)
    }

    fn forge(&self, secret: String, amount: u64) -> Coin {
        let secret_at =
            |pointer| serde_json::from_value::<Hex<32>>(self.0.pointer(pointer).unwrap().clone()).unwrap().0;
        let [index, receipt, seed] = ["/index", "/receipt", "/seeds/0"].map(secret_at);
        let (secrets, backend) = (Secrets::new(index, receipt, vec![seed]), Backend::library());
        let key = secrets.signing_key(seed_fingerprint(&seed), 1, Denomination::of(amount).unwrap()).unwrap();
        let signed = backend.sign(&[Blinded { key: &key, b: backend.hash_to_curve(&[secret.as_bytes()])[0] }]).unwrap();
        Coin { id: self.1, amount, secret, c: Hex(signed[0].c), dleq: None, witness: None }
    }

    fn coin(&self, amount: u64) -> Coin {
        self.forge(Hex(random()).to_string(), amount)
    }
}

fn recoup(client: &Client, coin: &Coin, r: Hex<32>) -> Outcome<Vec<Coin>> {
    let keyset = client.active_keyset().into_result().unwrap();
    let mut swap = Swap::exchange(std::slice::from_ref(coin), keyset.info.id, coin.amount, random);
    swap.inputs[0].backing = Backing::Recoup { c: coin.c, r };
    client.swap(&swap, &keyset)
}

#[track_caller]
fn assert_refused(outcome: Outcome<Vec<Coin>>, code: Code) {
    assert!(matches!(&outcome, Outcome::Refused(refused) if refused.is(code)), "{outcome:?}");
}

#[test]
fn after_a_revocation_no_forgery_clears_and_every_honest_coin_comes_back_once() {
    let bank = Bank::start(&[]);
    let (client, thief) = (bank.client(), Thief::new(&bank));
    let wallet = |name: &str, command: &str| {
        run(&bank, &format!("wallet -w {name} --patience {}s {command}", PATIENCE.as_secs()))
    };
    ["alice", "shop", "asleep", "payer"].into_iter().for_each(|name| open_wallet(&bank, name, 1000));
    let (earlier, sent, unsettled) = (
        Paid::new(&client, bank.issue(8)),
        wallet("payer", "send 5 --order new"),
        wallet("payer", "send 6 --json --order new"),
    );
    let locked = wallet("payer", &format!("pay {}", wallet("shop", "invoice 7 --lock 1h")));
    let old_treasury = copy_of(&bank, &["treasury"]);
    fail(bank.dir(), &["revoke"], "rotate seed");

    let (is_over, sales) = (AtomicBool::new(false), AtomicU64::new(0));
    let loot = std::thread::scope(|scope| {
        let trade = scope.spawn(|| {
            while !is_over.load(Relaxed) && sales.load(Relaxed) < 1000 {
                let token = wallet("alice", &format!("pay {}", wallet("shop", "invoice 1")));
                wallet("shop", &format!("receive {token}"));
                sales.fetch_add(1, Relaxed);
            }
        });
        let await_sales = || {
            let enough = sales.load(Relaxed) + 2;
            until("more sales", || sales.load(Relaxed) >= enough || trade.is_finished());
        };
        let loot = [16, 32].map(|amount| exchange(&client, &[thief.coin(amount)]).into_result().unwrap()).concat();
        await_sales();
        run(&bank, "rotate seed");
        run(&bank, "revoke");
        await_sales();
        is_over.store(true, Relaxed);
        loot
    });

    let (honest, factor) = (&earlier.coins[0], |coin: &Coin| coin.dleq.unwrap().r);
    for gateway in bank.gateways().chunks(1) {
        let client = Client::new(gateway, None).unwrap().with_patience(PATIENCE);
        assert_refused(exchange(&client, &[thief.coin(1)]), Code::KeysetRevoked);
        for forged in [thief.coin(8), thief.forge(honest.secret.clone(), 16)] {
            assert_refused(recoup(&client, &forged, factor(honest)), Code::ProofInvalid);
            assert_refused(recoup(&client, &forged, Hex([0; 32])), Code::ProofInvalid);
        }
    }
    earlier.still_stands(&bank.gateways());
    let recoup_once = |coin| {
        recoup(&client, coin, factor(coin)).into_result().unwrap();
        assert_refused(recoup(&client, coin, factor(coin)), Code::AlreadySpent);
    };
    recoup_once(honest);

    let mut stripped: Token = sent.parse().unwrap();
    stripped.coins.iter_mut().for_each(|coin| coin.dleq = None);
    let refused = crate::bank::tallow(bank.dir(), &["wallet", "-w", "shop", "receive", &stripped.to_string()]);
    assert_eq!(refused.status.code(), Some(3), "{refused:?}");
    [sent, locked].iter().for_each(|token| _ = wallet("shop", &format!("receive {token}")));
    wallet("payer", &format!("settle {}", unsettled.parse::<Value>().unwrap()["id"].as_str().unwrap()));
    let sales = sales.into_inner();
    assert_eq!(
        ["alice", "shop", "asleep", "payer"].map(|name| balance(&bank, name)),
        [1000 - sales, 1012 + sales, 1000, 988]
    );

    // coffer-4. What the thief bought in time is as good as any other coin, but the keyset has taken back all that it issued.
    let hasty = bank.client().with_patience(Duration::from_secs(1));
    until("the books' alarm", || {
        assert!(matches!(recoup(&hasty, &loot[0], factor(&loot[0])), Outcome::Unknown(_)), "revoking raised the limit");
        String::from_utf8_lossy(&crate::bank::tallow(bank.dir(), &["status"]).stdout).contains("than was issued")
    });
    run(&bank, "recover --accept-loss 48");
    run(&bank, "resume-mints");
    loot.iter().for_each(recoup_once);

    let audit: Value = run(&bank, "audit --json").parse().unwrap();
    assert_eq!((&audit["money"]["forged"], &audit["money"]["outstanding"]), (&48.into(), &(4008 + 48).into()));
    let days: Vec<Statement> = serde_json::from_str(&run(&bank, "statement --json")).unwrap();
    assert!(days.iter().all(Statement::adds_up) && days.iter().map(|it| it.losses).sum::<i128>() == 48);

    // The treasury believes the new key only once the operator has handed it over.
    assert!(run(&bank, "revoke").contains(&days[0].bank.to_string()));
    assert_ne!(days[0].bank, client.receipt_key().into_result().unwrap());
    assert_eq!(crate::bank::tallow(old_treasury.path(), &["issue", "1"]).status.code(), Some(4));
    wallet("asleep", "withdraw 9 DE01 --order new");
    assert!(run(&bank, "treasury payouts --after 0").contains("DE01"));
}

/// theft-1
#[test]
fn a_coin_whose_output_was_lost_holds_up_no_other() {
    let mut bank = Bank::start(&[]);
    open_wallet(&bank, "alice", 1000);
    let token = run(&bank, "issue 7");
    bank.stop();
    let backup = copy_of(&bank, &["data", "admin", "treasury"]);
    let follow = |bank: &Bank| run(bank, &format!("wallet -w alice gateways --url {}", bank.gateways()[0]));
    bank.restart(&[]);
    follow(&bank);
    run(&bank, &format!("wallet -w alice receive {token}"));
    bank.stop();
    ["data", "admin", "treasury"].iter().for_each(|part| std::fs::remove_dir_all(bank.dir().join(part)).unwrap());
    crate::bank::copy_folder(backup.path(), bank.dir());
    bank.restart(&[]);
    follow(&bank);
    ["rotate seed", "revoke"].iter().for_each(|command| _ = run(&bank, command));
    run(&bank, "wallet -w alice withdraw 3 DE01 --order new");
    assert_eq!(balance(&bank, "alice"), 997);
}
