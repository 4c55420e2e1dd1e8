//! Shops and their customers, honest and otherwise, and a record of what each was told.

use crate::calls::with;
use crate::rig::{Market, Response, Till, after, agent, link, text, unequally, until};
use serde_json::{Value, json};
use std::io::Write;
use std::net::TcpStream;
use std::thread::{scope, sleep};
use std::time::Duration;
use tallow_cashu::token::Token;
use tallow_wallet::seeded;
use ureq::Agent;

/// Some orders and some tokens, all of one amount. Each token was offered for each order, and for no other.
#[derive(Debug)]
pub struct Deal {
    pub amount: u64,
    pub terms: Value,
    /// Its orders expire after a second.
    pub is_hurried: bool,
    /// Each one's shop and id.
    pub orders: Vec<(usize, String)>,
    pub tokens: Vec<Token>,
    pub answers: Vec<Answer>,
    /// Whether its payer got the first token back, if it has tried.
    pub is_taken_back: Option<bool>,
    /// A refund of the first order, which its customer has collected.
    pub refund: Option<Token>,
}

#[derive(Debug)]
pub struct Answer {
    pub order: usize,
    pub token: usize,
    /// `paid`, or the code of a refusal.
    pub verdict: String,
}

/// Repeats a request, across the server's deaths, until its outcome is known.
pub fn insist(till: &Till, agent: &Agent, method: &str, path: &str, body: &Value) -> Response {
    let (body, mut response) = (if body.is_null() { String::new() } else { body.to_string() }, None);
    until(&format!("an answer to {method} {path} at {}", till.name), || {
        let is_answer = |it: &Response| it.is_final() || it.body["code"] == "order_lost";
        response = till.send(agent, method, path, &body).ok().filter(is_answer);
        response.is_some()
    });
    response.unwrap()
}

/// Sends a payment, and goes away before its answer.
fn lose_the_reply(till: &Till, path: &str, body: &Value) {
    let request = format!("POST {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.to_string().len());
    if let Ok(mut socket) = TcpStream::connect(till.address("public").trim_start_matches("http://")) {
        _ = socket.write_all(request.as_bytes());
        sleep(Duration::from_millis(seeded().u64(..50)));
    }
}

pub fn deal(market: &Market, tills: &[Till], own_agent: &Agent, number: usize) -> Deal {
    let mut random = seeded();
    let (kind, amount) = (random.u8(..20), random.u64(1..=1000));
    let (is_replayed, has_rival, is_settled, is_hurried, is_abandoned) =
        (kind < 2, kind / 2 == 1, kind / 2 == 2, kind == 6, kind == 7);
    let terms = json!({ "amount": amount, "expires_at": after(if is_hurried { 1 } else { 86_400 }) });
    let orders: Vec<_> = (0..=usize::from(is_replayed))
        .map(|n| (unequally(tills.len(), random.f64()), format!("{number}-{n}")))
        .collect();
    let tokens = market.issue_many(&vec![amount; 1 + usize::from(has_rival)]);

    let write = |agent: &Agent, (shop, id): &(usize, String)| {
        let written = insist(&tills[*shop], agent, "PUT", &format!("orders/{id}"), &terms);
        assert_eq!(written.status, 200, "{written:?}");
        link(&written.body).to_owned()
    };
    let links: Vec<_> = orders.iter().map(|order| write(own_agent, order)).collect();
    let offer = |agent: &Agent, order: usize, token: usize| {
        let ((shop, id), body, mut random) = (&orders[order], with(&tokens[token]), seeded());
        if is_abandoned || random.u8(..10) == 0 {
            lose_the_reply(&tills[*shop], &links[order], &body);
        }
        let path = if random.bool() { links[order].clone() } else { format!("orders/{id}/token") };
        let ask = || loop {
            let Response { status, body, .. } = insist(&tills[*shop], agent, "POST", &path, &body);
            match status {
                // A restore has lost the order, so the shop writes it again.
                404 | 503 => {
                    assert!(status == 503 || path != links[order], "a link that the server wrote got a 404");
                    assert_eq!(write(agent, &orders[order]), links[order]);
                }
                _ => {
                    break Answer {
                        order,
                        token,
                        verdict: text(&body[if status == 200 { "state" } else { "code" }]).into(),
                    };
                }
            }
        };
        let times = if is_abandoned { 0 } else { 1 + usize::from(random.u8(..10) == 0) };
        std::iter::repeat_with(ask).take(times).collect::<Vec<_>>()
    };
    if is_hurried {
        sleep(Duration::from_millis(random.u64(..3000)));
    }
    let (answers, is_taken_back) = scope(|scope| {
        let second =
            (is_replayed || has_rival).then(|| scope.spawn(|| offer(&agent(), orders.len() - 1, tokens.len() - 1)));
        let settle = || (sleep(Duration::from_millis(1 << seeded().u8(..11))), market.take_back(&tokens[0])).1;
        let settling = is_settled.then(|| scope.spawn(settle));
        let mut answers = offer(own_agent, 0, 0);
        answers.extend(second.into_iter().flat_map(|thread| thread.join().unwrap()));
        (answers, settling.map(|thread| thread.join().unwrap()))
    });
    let refund =
        (kind == 8).then(|| super::refunds::refund(market, &tills[orders[0].0], own_agent, &orders[0].1, &terms));
    assert!(refund.iter().all(|token| market.take_back(token)), "a refund's token was spent already");
    Deal { amount, terms, is_hurried, orders, tokens, answers, is_taken_back, refund }
}
