//! `tallow-sdk` as a WebAssembly module. Only `src/wallet.ts` calls it, which checks types and makes calls take turns.
#![expect(missing_docs, reason = "each call is that of the same name in `tallow-sdk`")]

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_wasm_bindgen::{Serializer, from_value};
use std::time::Duration;
use tallow_sdk::{AsyncWallet, Host, Hosted, Options, Reply, Result, WalletError};
use wasm_bindgen::prelude::*;

type Js<T = JsValue> = std::result::Result<T, JsValue>;

#[wasm_bindgen]
extern "C" {
    /// See `src/host.ts`.
    pub type JsHost;

    #[wasm_bindgen(method, catch)]
    async fn revision(this: &JsHost) -> std::result::Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn rows(this: &JsHost) -> std::result::Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn write(this: &JsHost, expected: Option<&str>, changes: JsValue) -> std::result::Result<JsValue, JsValue>;
    #[wasm_bindgen(method, catch)]
    async fn fetch(
        this: &JsHost,
        url: &str,
        body: Option<Vec<u8>>,
        limit_ms: f64,
    ) -> std::result::Result<JsValue, JsValue>;
    #[wasm_bindgen(method)]
    async fn sleep(this: &JsHost, ms: f64);

    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn log_error(text: &str);
}

#[wasm_bindgen(start)]
fn start() {
    std::panic::set_hook(Box::new(|panic| log_error(&panic.to_string())));
}

fn to_js(value: &(impl Serialize + ?Sized)) -> JsValue {
    let serializer = Serializer::new().serialize_large_number_types_as_bigints(true);
    value.serialize(&serializer).expect("results hold only text, numbers and lists")
}

fn returned(result: Result<impl Serialize>) -> Js {
    result.map(|value| to_js(&value)).map_err(|error| to_js(&error))
}

fn stored<T: DeserializeOwned>(result: Js) -> Result<T> {
    // The parser's own message could quote a secret.
    let damaged = |_| WalletError::StorageDamaged("the storage gave something other than text".into());
    result
        .map_or_else(|error| Err(from_value(error).unwrap_or_else(damaged)), |value| from_value(value).map_err(damaged))
}

impl Host for JsHost {
    async fn revision(&self) -> Result<Option<String>> {
        stored(self.revision().await)
    }

    async fn rows(&self) -> Result<Vec<(String, String)>> {
        stored(self.rows().await)
    }

    async fn write(&self, expected: Option<&str>, changes: &[(String, Option<String>)]) -> Result<bool> {
        stored(self.write(expected, to_js(changes)).await)
    }

    async fn fetch(&self, url: &str, body: Option<&[u8]>, limit: Duration) -> std::result::Result<Reply, String> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Fetched {
            status: u16,
            body: serde_bytes::ByteBuf,
            retry_after: Option<String>,
        }
        let fetched = self.fetch(url, body.map(Vec::from), 1000.0 * limit.as_secs_f64()).await;
        let fetched = fetched.map_err(|error| String::from(error.unchecked_into::<js_sys::Error>().message()))?;
        let Fetched { status, body, retry_after } = from_value(fetched).map_err(|_| "`fetch` gave no response")?;
        Ok(Reply { status, body: body.into_vec(), retry_after })
    }

    async fn sleep(&self, time: Duration) {
        self.sleep(1000.0 * time.as_secs_f64()).await;
    }
}

#[wasm_bindgen]
pub fn inspect(text: &str) -> Js {
    returned(tallow_sdk::inspect(text))
}

fn options(urls: Vec<String>, patience_ms: u32, key: Option<String>) -> Js<Options> {
    let storage_key = key.as_deref().map(str::parse).transpose().map_err(|it| to_js(&WalletError::from(it)))?;
    Ok(Options { patience: Duration::from_millis(patience_ms.into()), storage_key, ..Options::new(urls) })
}

#[wasm_bindgen]
pub struct Core(AsyncWallet<Hosted<JsHost>>);

#[wasm_bindgen]
impl Core {
    pub async fn create(host: JsHost, urls: Vec<String>, patience_ms: u32, key: Option<String>) -> Js<Self> {
        AsyncWallet::create(Hosted::new(host), &options(urls, patience_ms, key)?)
            .await
            .map(Self)
            .map_err(|it| to_js(&it))
    }

    pub async fn restore(
        host: JsHost,
        urls: Vec<String>,
        patience_ms: u32,
        key: Option<String>,
        words: String,
    ) -> Js<Self> {
        AsyncWallet::restore(Hosted::new(host), &options(urls, patience_ms, key)?, &words)
            .await
            .map(Self)
            .map_err(|it| to_js(&it))
    }

    pub async fn open(host: JsHost, urls: Vec<String>, patience_ms: u32, key: Option<String>) -> Js<Self> {
        AsyncWallet::open(Hosted::new(host), &options(urls, patience_ms, key)?).await.map(Self).map_err(|it| to_js(&it))
    }

    pub async fn words(&mut self) -> Js {
        returned(self.0.words().await)
    }

    pub async fn balance(&mut self) -> Js {
        returned(self.0.balance().await)
    }

    pub async fn history(&mut self, limit: u32, before: Option<u64>) -> Js {
        returned(self.0.history(limit, before).await)
    }

    pub async fn continue_restore(&mut self) -> Js {
        returned(self.0.continue_restore().await)
    }

    pub async fn renew(&mut self) -> Js {
        returned(self.0.renew().await)
    }

    pub async fn expired(&mut self) -> Js {
        returned(self.0.expired().await)
    }

    pub async fn deposit(&mut self, id: &str, amount: u64) -> Js {
        returned(self.0.deposit(id, amount).await)
    }

    pub async fn invoice(&mut self, id: &str, amount: u64, memo: Option<String>, lock_seconds: Option<u32>) -> Js {
        returned(self.0.invoice(id, amount, memo.as_deref(), lock_seconds).await)
    }

    pub async fn receive(&mut self, id: &str, token: &str, invoice: Option<String>) -> Js {
        returned(self.0.receive(id, token, invoice.as_deref()).await)
    }

    pub async fn send(&mut self, id: &str, amount: u64) -> Js {
        returned(self.0.send(id, amount).await)
    }

    pub async fn pay(&mut self, id: &str, invoice: &str) -> Js {
        returned(self.0.pay(id, invoice).await)
    }

    pub async fn settle(&mut self, id: &str, invoice: Option<String>) -> Js {
        returned(self.0.settle(id, invoice.as_deref()).await)
    }

    pub async fn withdraw(&mut self, id: &str, amount: u64, destination: &str) -> Js {
        returned(self.0.withdraw(id, amount, destination).await)
    }
}
