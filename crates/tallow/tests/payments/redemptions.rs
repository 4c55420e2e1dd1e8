//! Coins that have expired come back through the treasury, once (kc-11).

use crate::town::Town;
use crate::user::{PROGRAM, Reply};
use serde_json::{Value, json};
use std::process::Command;
use std::time::{Duration, Instant};
use tallow_cashu::lock::{Condition, Witness, secret_digest};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Code, Hex, KeysetId, StatusRequest, SwapResponse};
use tallow_curve::schnorr::SecretKey;
use tallow_wallet::{Client, Outcome, Output, Swap, random, serial};

/// A bank whose coins of today end soon, and whose later ones last.
struct Ageing {
    town: Town,
    client: Client,
    old: Vec<KeysetId>,
}

impl Ageing {
    /// `earn` runs while the first keysets are live, which is for 40 seconds at least.
    fn start<T>(retry_window: &str, earn: impl FnOnce(&Town) -> T) -> (Self, T) {
        let town = Town::start(&["--epoch=10s", "--spendable=40s", "--fee-ppk=100", retry_window]);
        let (client, earned) = (Client::new(std::slice::from_ref(&town.url), None).unwrap(), earn(&town));
        let listed = client.keysets().into_result().unwrap();
        let old = listed[..=listed.iter().position(|it| it.active).unwrap()].iter().map(|it| it.id).collect();
        let plan = std::fs::read_to_string(town.path("bank/bank.toml")).unwrap();
        assert!(plan.contains("\"40s\"") && plan.contains("\"10s\""), "{plan}");
        // A keyset of ten seconds can end between a command's first request and its swap.
        let plan = plan.replace("\"40s\"", "\"1h\"").replace("\"10s\"", "\"1h\"");
        std::fs::write(town.path("bank/bank.toml"), plan).unwrap();
        town.operate(&["apply", "--overwrite"]);
        (Self { town, client, old }, earned)
    }

    /// Waits until no keyset of the first coins is listed, or with `or_expired` until none is live.
    fn await_end(&self, or_expired: bool) {
        let began = Instant::now();
        let is_left = |it: &tallow_wallet::KeysetInfo| self.old.contains(&it.id) && !(or_expired && it.expired);
        while self.client.keysets().into_result().unwrap().iter().any(is_left) {
            assert!(began.elapsed() < Duration::from_secs(300), "the coins do not expire");
            std::thread::sleep(Duration::from_millis(200));
        }
        // A gateway's time can be 100 ms older than its list. With a retry window of one second, that time is not yet past
        // the expiry of a keyset that has just been archived, and a wallet would take the keyset for withheld.
        std::thread::sleep(Duration::from_millis(200));
    }

    fn redeem(&self, token: &str) -> Reply {
        self.redeem_with(&["--order=1"], token)
    }

    fn redeem_with(&self, options: &[&str], token: &str) -> Reply {
        let (mut command, file) = (Command::new(PROGRAM), tempfile::NamedTempFile::new().unwrap());
        std::fs::write(&file, token).unwrap();
        command.args(["treasury", "redeem", "--file"]).arg(file.path()).args(options);
        command.current_dir(self.town.path("bank")).output().unwrap().into()
    }

    fn money(&self) -> Value {
        self.town.operate(&["audit", "--json"]).parse::<Value>().unwrap()["money"].take()
    }
}

#[test]
fn a_wallet_that_is_not_run_gets_its_money_back_after_its_keyset_is_archived() {
    let (bank, (ann, held)) = Ageing::start("--retry-window=1s", |town| {
        let (ann, shop) = (town.user("ann"), crate::user::User::new(town.path("shop")));
        shop.init(&town.url);
        // Nobody collects this locked token, so its coins need the refund's key.
        ann.ok(&["pay", &shop.ok(&["invoice", "21", "--lock=8s"])]);
        let held = ann.coins().iter().map(|coin| coin.amount).sum::<u64>() + 22;
        (ann, held)
    });
    bank.await_end(false);
    let balance = ann.once(&["balance"]);
    assert!(balance.out.contains(&format!("{held} sat expired")) && balance.remarks.contains("redeem"), "{balance:?}");

    let old = ann.ok(&["expired"]);
    let first_day = bank.town.operate(&["statement"])[.."2027-01-05".len()].to_owned();
    let replies =
        std::thread::scope(|scope| [(); 3].map(|()| scope.spawn(|| bank.redeem(&old))).map(|it| it.join().unwrap()));
    assert!(replies.iter().all(|it| it.status == 0 && it.out == replies[0].out), "{replies:?}");
    ann.ok(&["receive", &replies[0].out]);
    let kept = held - replies[0].out.parse::<Token>().unwrap().coins.len().div_ceil(10) as u64;
    assert_eq!(ann.ok(&["balance"]), format!("{kept} sat"));
    assert_eq!((ann.once(&["expired"]).status, &bank.redeem(&old).out), (1, &replies[0].out));

    // The bank itself refuses a second redemption, to a folder that knows nothing of the first.
    std::fs::remove_dir_all(bank.town.path("bank/treasury/redeemed")).unwrap();
    assert_eq!(bank.redeem_with(&["--order=2"], &old).status, 3);
    let money = bank.money();
    assert_eq!([&money["expired"], &money["redeemed"], &money["outstanding"]], [held, held, kept]);
    let days = bank.town.operate(&["statement", "--from", &first_day, "--json"]).parse::<Value>().unwrap();
    assert_eq!(days.as_array().unwrap().iter().map(|day| day["redemptions"].as_u64().unwrap()).sum::<u64>(), held);
}

#[test]
fn a_token_of_mixed_coins_gives_back_each_that_is_good() {
    let (bank, [mixed, shared, own]) = Ageing::start("--retry-window=1h", |town| {
        let client = Client::new(std::slice::from_ref(&town.url), None).unwrap();
        let mut tokens = [14, 48, 64].map(|amount| town.issue(amount).parse::<Token>().unwrap());
        let known = Vec::from_iter(client.keysets().into_result().unwrap().iter().map(|it| it.id));
        tokens.iter_mut().for_each(|token| token.resolve(&known).unwrap());
        swap_for_active(&client, |id| Swap::exchange(&tokens[0].coins[..1], id, 1, random));
        tokens
    });
    bank.await_end(true);
    let live: Token = bank.town.issue(128).parse().unwrap();
    assert_eq!(bank.redeem(&live.to_string()).status, 1);
    let coins = [&mixed.coins[..], &live.coins, &mixed.coins].concat();
    let reply = bank.redeem(&Token { coins, ..live.clone() }.to_string());
    let amounts = Vec::from_iter(reply.out.lines().map(|line| line.parse::<Token>().unwrap().amount()));
    assert!(reply.status == 0 && amounts == [12, 128] && reply.remarks.contains("2 sat is spent"), "{reply:?}");
    for keyset in [None, Some(mixed.coins[0].id)] {
        let request = StatusRequest { ys: vec![serial(&mixed.coins[1].secret)], keyset, receipts: false };
        assert!(bank.client.status(&request).into_result().unwrap()[0].is_some(), "a redeemed coin is unspent");
    }

    // A forgery spoils its own token alone, and a part of a token does not buy the whole.
    let mut forged = shared.clone();
    forged.coins[0].amount = 1;
    let part = Token { coins: shared.coins[..1].into(), ..shared.clone() };
    assert_eq!([forged, shared, part].map(|token| bank.redeem(&token.to_string()).status), [3, 0, 3]);

    // With the holder's own outputs, the treasury never learns the new coins.
    let keyset = bank.client.active_keyset().into_result().unwrap();
    let swap = Swap::exchange(&own.coins, keyset.info.id, 64, random);
    let [first, again] = [(); 2].map(|()| bank.redeem(&json!(swap.request()).to_string()).out);
    let signed: SwapResponse = serde_json::from_str(&first).unwrap();
    assert!(first == again && swap.finish(&keyset, &signed.signatures).is_ok());
    assert_eq!((bank.redeem(&own.to_string()).status, &bank.money()["redeemed"]), (3, &json!(12 + 48 + 64)));
}

#[test]
fn a_redemption_whose_answer_was_lost_is_found_by_the_next_run() {
    let (bank, token) = Ageing::start("--retry-window=1h", |town| town.issue(21));
    bank.await_end(true);
    let path = bank.town.path("bank/treasury/redeemed");
    let first = bank.redeem(&token).out;
    // This is all that a run has left if it got no answer, or a false one.
    let file = std::fs::read_dir(path).unwrap().next().unwrap().unwrap().path();
    let mut saved: Value = std::fs::read_to_string(&file).unwrap().parse().unwrap();
    saved["reply"].take();
    std::fs::write(file, saved.to_string()).unwrap();
    assert_eq!((bank.redeem(&token).out, &bank.money()["redeemed"]), (first, &json!(21)));
}

/// sluice-1, sluice-2
#[test]
fn a_folder_without_the_record_gives_the_same_token_for_the_same_order_alone() {
    let (bank, token) = Ageing::start("--retry-window=1h", |town| {
        let token = token_with(town, ["spent", "one", "two"].map(String::from));
        let client = Client::new(std::slice::from_ref(&town.url), None).unwrap();
        swap_for_active(&client, |id| Swap::exchange(&token.coins[..1], id, 0, random));
        token.to_string()
    });
    bank.await_end(true);
    let unnamed = bank.redeem_with(&["--order="], &token);
    assert_eq!((unnamed.status, &*unnamed.out), (2, ""), "an empty order was taken");

    let first = bank.redeem(&token);
    assert_eq!(amounts(&first), [2]);
    bank.town.rotate_seed();
    std::fs::remove_dir_all(bank.town.path("bank/treasury/redeemed")).unwrap();
    let payers = bank.redeem_with(&["--order=2"], &token);
    assert_eq!((payers.status, &*payers.out), (3, ""));
    // The first run finds the result at the bank, and the second in the file that the first has saved.
    for again in [(); 2].map(|()| bank.redeem(&token)) {
        assert_eq!((again.status, &again.out), (0, &first.out), "{again:?}");
        assert!(again.remarks.contains("1 sat is spent") && !again.remarks.contains("warning"), "{again:?}");
    }
    assert_eq!(bank.money()["redeemed"], 2);

    // The new coins' secrets came from a key that two rotations have since replaced.
    std::fs::remove_dir_all(bank.town.path("bank/treasury/redeemed")).unwrap();
    (0..2).for_each(|_| _ = bank.town.operate(&["rotate", "treasury"]));
    assert_eq!(bank.redeem_with(&["--order=2"], &token).status, 3);
    for again in [(); 2].map(|()| bank.redeem(&token)) {
        assert_eq!((again.status, &again.out), (0, &first.out), "{again:?}");
        assert!(!again.remarks.contains("warning"), "{again:?}");
    }
}

/// A token with a coin of 1 sat for each secret, at a bank with a fee of 1 sat for each ten coins.
fn token_with(town: &Town, secrets: impl IntoIterator<Item = String>) -> Token {
    let (client, secrets) = (Client::new(std::slice::from_ref(&town.url), None).unwrap(), Vec::from_iter(secrets));
    let mut token: Token = town.issue(secrets.len() as u64 + 1).parse().unwrap();
    token.resolve(&Vec::from_iter(client.keysets().into_result().unwrap().iter().map(|it| it.id))).unwrap();
    let coins = swap_for_active(&client, |id| {
        let outputs = secrets.iter().map(|secret| Output::new(id, 1, secret.clone(), random())).collect();
        Swap::new(token.coins.iter().map(Coin::to_input).collect(), outputs)
    });
    Token { coins, ..token }
}

/// Makes a swap for outputs of the active keyset, and makes it anew if that keyset has ended meanwhile.
fn swap_for_active(client: &Client, make: impl Fn(KeysetId) -> Swap) -> Vec<Coin> {
    let active = || client.active_keyset().into_result().unwrap();
    loop {
        let keyset = active();
        match client.swap(&make(keyset.info.id), &keyset) {
            Outcome::Refused(it) if it.is(Code::KeysetInactive) && active().info.id != keyset.info.id => {}
            outcome => return outcome.into_result().unwrap(),
        }
    }
}

fn payee() -> SecretKey {
    SecretKey::new(&[5; 32]).unwrap()
}

/// A lock that names no coin, as a stock wallet makes it.
fn locked_secret() -> String {
    Condition::to_key(Hex(payee().public())).to_secret(&[7; 32]).unwrap()
}

fn signed(coin: &Coin) -> Coin {
    Coin { witness: Some(Witness::new(&secret_digest(&coin.secret), &[&payee()], None).to_json()), ..coin.clone() }
}

fn amounts(reply: &Reply) -> Vec<u128> {
    reply.out.lines().map(|line| line.parse::<Token>().unwrap().amount()).collect()
}

/// ember-1
#[test]
fn a_payer_is_not_shown_the_token_that_its_payee_was_given() {
    let lock = |nonce: u8| Condition::to_key(Hex(payee().public())).to_secret(&[nonce; 32]).unwrap();
    let secrets = [locked_secret(), "paid".into(), "kept".into(), "early".into(), lock(8), "beside".into(), lock(9)];
    let (bank, token) = Ageing::start("--retry-window=1h", |town| token_with(town, secrets));
    bank.await_end(true);
    let redeem = |coins: &[Coin]| bank.redeem(&Token { coins: coins.into(), ..token.clone() }.to_string());
    let [locked, paid, kept, early, late, beside, along] = token.coins.clone().try_into().unwrap();
    for coin in [signed(&locked), paid.clone()] {
        assert_eq!(amounts(&redeem(&[coin])), [1]);
    }
    assert_eq!(redeem(std::slice::from_ref(&locked)).status, 3, "a lock was passed without its witness");
    let same_bytes = Token { coins: vec![paid.clone()], ..token.clone() }.to_string();
    let [payers, unnamed] = [&["--order=2"][..], &[]].map(|options| bank.redeem_with(options, &same_bytes));
    assert_eq!([(payers.status, &*payers.out), (unnamed.status, &*unnamed.out)], [(3, ""), (2, "")]);
    assert_eq!(amounts(&redeem(&[paid, kept])), [1]);

    // Any witness that opens the lock finds the result, with the folder's record or without. No other does (sluice-2).
    let (first, stranger) = (redeem(&[signed(&locked)]).out, SecretKey::new(&[6; 32]).unwrap());
    let signed_by = |keys: &[&SecretKey]| {
        let witness = Witness::new(&secret_digest(&locked.secret), keys, None).to_json();
        redeem(&[Coin { witness: Some(witness), ..locked.clone() }])
    };
    for has_record in [true, false] {
        if !has_record {
            std::fs::remove_dir_all(bank.town.path("bank/treasury/redeemed")).unwrap();
        }
        for shut in [redeem(std::slice::from_ref(&locked)), signed_by(&[&stranger])] {
            assert_eq!((shut.status, &*shut.out), (3, ""));
        }
        let again = signed_by(&[&stranger, &payee()]);
        assert_eq!((again.status, &again.out), (0, &first), "{again:?}");
    }

    // Without a witness, a plain coin's result is shown only if that coin was redeemed alone (tallyman-1).
    let (bare, whole) = ([early.clone(), late.clone()], [early, signed(&late)]);
    let step = redeem(&bare);
    assert_eq!([&step, &redeem(&whole)].map(amounts), [vec![1], vec![1, 1]]);
    assert_eq!(amounts(&redeem(&[beside.clone(), signed(&along)])), [2]);
    let forget = || std::fs::remove_dir_all(bank.town.path("bank/treasury/redeemed")).unwrap();
    let check_bare_tokens = || {
        let (again, payers) = (redeem(&bare), redeem(&[beside.clone(), along.clone()]));
        assert_eq!([(again.status, &*again.out), (payers.status, &*payers.out)], [(0, &*step.out), (3, "")]);
    };
    check_bare_tokens();
    forget();
    check_bare_tokens();
    forget();
    // The first run saves both steps as one, which the second sends again.
    for again in [(); 2].map(|()| redeem(&whole)) {
        assert!(amounts(&again) == [2] && !again.remarks.contains("warning"), "{again:?}");
    }
    check_bare_tokens();
}

/// ember-4
#[test]
fn a_coin_that_is_refused_hides_no_new_token_and_a_twin_holds_up_no_other_coin() {
    let (bank, (large, twinned)) = Ageing::start("--retry-window=1h", |town| {
        (token_with(town, (0..1000).map(|n| format!("{n:04}"))), token_with(town, [locked_secret(), "good".into()]))
    });
    bank.await_end(true);
    let forged = Coin { secret: "forged".into(), ..large.coins[0].clone() };
    let reply = bank.redeem(&Token { coins: [&large.coins[..], &[forged]].concat(), ..large }.to_string());
    assert!(reply.status == 0 && amounts(&reply) == [1000] && reply.remarks.contains("1 sat is not"), "{reply:?}");

    // A wallet's own swap pays a fee, which a redemption does not take.
    let keyset = bank.client.active_keyset().into_result().unwrap();
    let with_fee = Swap::exchange(&twinned.coins, keyset.info.id, 1, random);
    assert_eq!(bank.redeem(&json!(with_fee.request()).to_string()).status, 1);

    let twin = signed(&token_with(&bank.town, [locked_secret()]).coins[0]);
    bank.client.swap(&Swap::exchange(&[twin], keyset.info.id, 0, random), &keyset).into_result().unwrap();
    let coins = vec![signed(&twinned.coins[0]), twinned.coins[1].clone()];
    assert_eq!(amounts(&bank.redeem(&Token { coins, ..twinned }.to_string())), [1]);
}
