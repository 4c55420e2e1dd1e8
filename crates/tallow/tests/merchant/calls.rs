//! A shop's calls, each checked against the API's description.

use crate::described;
use crate::rig::{Response, Till, until};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

/// How long the server lets a token wait behind others.
const SERVERS_PATIENCE: Duration = Duration::from_secs(8);

impl Till {
    /// A body of `null` is none.
    #[track_caller]
    pub fn call(&self, method: &str, path: &str, body: Value) -> Response {
        let sent = if body.is_null() { String::new() } else { body.to_string() };
        let response = self.send(&self.agent, method, path, &sent).unwrap();
        described::check(method, &self.full_path(path), &body, &response);
        response
    }

    /// Repeats it while its outcome is not known, as a shop would.
    #[track_caller]
    pub fn insist(&self, method: &str, path: &str, body: Value) -> Response {
        let mut response = None;
        until(&format!("an answer to {method} {path}"), || {
            let began = Instant::now();
            let response = response.insert(self.call(method, path, body.clone()));
            // No test has so many tokens for one order that either is right before the server's patience has run out.
            let is_needless = [408, 429].contains(&response.status) && began.elapsed() < SERVERS_PATIENCE;
            assert!(!is_needless, "{method} {path}: {}", response.body);
            response.is_final()
        });
        response.unwrap()
    }

    #[track_caller]
    pub fn ok(&self, method: &str, path: &str, body: Value) -> Value {
        let response = self.insist(method, path, body);
        assert_eq!(response.status, 200, "{method} {path}: {}", response.body);
        response.body
    }

    #[track_caller]
    pub fn refused(&self, method: &str, path: &str, body: Value, code: &str) -> Value {
        let response = self.insist(method, path, body);
        assert_eq!(response.body["code"], code, "{method} {path}: {}", response.body);
        response.body
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.ok("GET", path, Value::Null)
    }

    #[track_caller]
    pub fn order(&self, id: &str, amount: u64) -> Value {
        self.ok("PUT", &format!("orders/{id}"), json!({ "amount": amount }))
    }

    /// Makes an order, and has it paid.
    #[track_caller]
    pub fn sell(&self, id: &str, amount: u64, token: &impl ToString) -> Value {
        self.order(id, amount);
        self.ok("POST", &format!("orders/{id}/token"), with(token))
    }
}

pub fn with(token: &impl ToString) -> Value {
    json!({ "token": token.to_string() })
}
