//! What a payer posts to a request's transport.

use crate::token::{CoinA, Token, TokenError};
use serde::Deserialize;

/// A token, and the request that it answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentPayload {
    /// The request's id.
    pub id: Option<String>,
    /// The money.
    pub token: Token,
}

impl PaymentPayload {
    /// Reads the JSON that has a `token`, or the older form that has `proofs`.
    pub fn parse(body: &[u8]) -> Result<Self, TokenError> {
        #[derive(Deserialize)]
        struct Body {
            id: Option<String>,
            token: Option<String>,
            mint: Option<String>,
            unit: Option<String>,
            memo: Option<String>,
            proofs: Option<Vec<CoinA>>,
        }
        match serde_json::from_slice(body).map_err(|_| TokenError::Damaged("it is not the JSON of a payment"))? {
            Body { id, token: Some(token), mint: None, unit: None, memo: None, proofs: None } => {
                Ok(Self { id, token: token.parse()? })
            }
            Body { id, token: None, mint: Some(mint), unit: Some(unit), memo, proofs: Some(proofs) }
                if !proofs.is_empty() =>
            {
                let coins = proofs.into_iter().map(CoinA::into_coin).collect::<Result<_, _>>()?;
                Ok(Self { id, token: Token { mint, unit, memo, coins } })
            }
            _ => Err(TokenError::Damaged("a payment has either a token, or a mint, a unit and proofs")),
        }
    }

    /// The JSON to post. It has the older form, which is the only one that released wallets read.
    pub fn to_json(&self) -> String {
        let Token { mint, unit, memo, coins } = &self.token;
        let mut body = serde_json::json!({ "mint": mint, "unit": unit, "proofs": coins });
        memo.iter().for_each(|memo| body["memo"] = memo.as_str().into());
        self.id.iter().for_each(|id| body["id"] = id.as_str().into());
        body.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hex;
    use crate::token::Coin;

    #[test]
    fn either_form_is_read_and_a_mixture_is_not() {
        let id = "0102030405060708".parse().unwrap();
        let coins = vec![Coin { id, amount: 4, secret: "s".into(), c: Hex([2; 33]), dleq: None, witness: None }];
        let token = Token { mint: "m".into(), unit: "sat".into(), memo: None, coins };
        let mut old = serde_json::json!({"id": null, "memo": null, "mint": "m", "unit": "sat", "proofs": token.coins});
        let payload = PaymentPayload { id: None, token };
        for body in [payload.to_json(), old.to_string(), format!(r#"{{"token": "{}"}}"#, payload.token)] {
            assert_eq!(PaymentPayload::parse(body.as_bytes()), Ok(payload.clone()));
        }
        assert!(payload.to_json().contains("proofs"));
        old["token"] = payload.token.to_string().into();
        assert!(PaymentPayload::parse(old.to_string().as_bytes()).is_err());
    }
}
