//! `tallow merchant serve`.

use crate::command::web_url;
use crate::control::{self, Access};
use crate::merchant::Server;
use crate::metrics_page::routes;
use crate::{api, listen, public};
use anyhow::{Result, bail};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use tallow_runtime::process::StopSignals;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Where to serve the shops' API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8338")]
    listen: String,
    /// Where to serve payers
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8339")]
    public: String,
    /// The URL by which payers reach that port, such as https://pay.example. The default is its address
    #[arg(long, value_name = "URL", value_parser = base_url)]
    public_url: Option<String>,
    /// Where to serve /metrics, for Prometheus. It needs no key, and names no shop
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
}

fn base_url(text: &str) -> Result<String, &'static str> {
    let url = web_url(text)?;
    let is_plain = url.query().or(url.fragment()).or(url.password()).is_none() && url.username().is_empty();
    is_plain.then(|| url.as_str().trim_end_matches('/').into()).ok_or("it may have no user, query or fragment")
}

pub async fn run(dir: &Path, options: Options) -> Result<()> {
    // Each of its many threads would round its share of the heap up to huge pages, which costs a third of the memory.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let mut signals = StopSignals::catch()?;
    let Access::Own(merchant) = control::enter(dir).await? else {
        bail!("another server is running on {}", dir.display());
    };
    let (private, public) = (listen::bind(&options.listen).await?, listen::bind(&options.public).await?);
    let (private_at, public_at) = (private.local_addr()?, public.local_addr()?);
    let public_url = options.public_url.unwrap_or_else(|| {
        if public_at.ip().is_unspecified() {
            tracing::warn!("payment requests name localhost, so only this machine can pay them; give --public-url");
            return format!("http://localhost:{}", public_at.port());
        }
        format!("http://{public_at}")
    });
    let mut addresses = serde_json::json!({ "api": format!("http://{private_at}"), "public": public_url });
    let server = Arc::new(Server { merchant, public_url: public_url.into() });
    if let Some(address) = &options.metrics {
        let listener = listen::bind(address).await?;
        addresses["metrics"] = format!("http://{}/metrics", listener.local_addr()?).into();
        tokio::spawn(listen::serve(listener, routes(server.clone())));
    }
    server.merchant.go_online()?;
    let commands = control::listen()?;
    writeln!(std::io::stdout(), "{addresses}")?;
    tokio::spawn(listen::serve(private, api::routes(server.clone())));
    tokio::spawn(listen::serve(public, public::routes(server.clone())));
    tokio::select! {
        () = control::serve(commands, &server.merchant) => {}
        () = signals.next() => {}
    }
    control::unlisten();
    server.merchant.close().await;
    Ok(())
}
