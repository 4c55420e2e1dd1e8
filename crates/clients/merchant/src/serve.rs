//! `tallow merchant serve`.

use crate::command::web_url;
use crate::control::{self, Access};
use crate::merchant::Server;
use crate::metrics_page::routes;
use crate::tls::Tls;
use crate::{api, listen, public};
use anyhow::{Result, bail, ensure};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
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
    /// Serve payers over TLS, with this PEM file of a certificate and its chain. To renew it, replace its two files
    #[arg(long, value_name = "FILE", requires = "private_key")]
    certificate: Option<PathBuf>,
    /// The PEM file of that certificate's key
    #[arg(long, value_name = "FILE", requires = "certificate")]
    private_key: Option<PathBuf>,
    /// Serve the shops' API over TLS, with this certificate
    #[arg(long, value_name = "FILE", requires = "api_private_key")]
    api_certificate: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "api_certificate")]
    api_private_key: Option<PathBuf>,
    /// Allow plain HTTP off loopback, since only a proxy with TLS can reach the ports. For the payers' port, an https://
    /// --public-url says the same
    #[arg(long)]
    behind_proxy: bool,
    /// Where to serve /metrics, for Prometheus. It needs no key, and names no shop
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
}

fn base_url(text: &str) -> Result<String, &'static str> {
    let url = web_url(text)?;
    let is_plain = url.query().or(url.fragment()).or(url.password()).is_none() && url.username().is_empty();
    is_plain.then(|| url.as_str().trim_end_matches('/').into()).ok_or("it may have no user, query or fragment")
}

fn open_tls(certificate: Option<PathBuf>, key: Option<PathBuf>) -> Result<Option<Arc<Tls>>> {
    certificate.zip(key).map(|(certificate, key)| Tls::open(&certificate, &key)).transpose()
}

/// A port's scheme. Tokens, tickets and keys are all money, so plain HTTP must not reach a network unawares.
fn scheme(address: SocketAddr, has_tls: bool, has_proxy: bool, flags: &str) -> Result<&'static str> {
    ensure!(
        has_tls || has_proxy || address.ip().to_canonical().is_loopback(),
        "{} is not on loopback, and whoever reads plain HTTP there could take money; give {flags}, or --behind-proxy if \
         only a proxy with TLS can reach it",
        address.ip()
    );
    Ok(if has_tls { "https" } else { "http" })
}

pub async fn run(dir: &Path, key: Option<&tallow_wallet::StorageKey>, options: Options) -> Result<()> {
    // Each of its many threads would round its share of the heap up to huge pages, which costs a third of the memory.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let mut signals = StopSignals::catch()?;
    let api_tls = open_tls(options.api_certificate, options.api_private_key)?;
    let public_tls = open_tls(options.certificate, options.private_key)?;
    let Access::Own(merchant) = control::enter(dir, key).await? else {
        bail!("another server is running on {}", dir.display());
    };
    let (private, public) = (listen::bind(&options.listen).await?, listen::bind(&options.public).await?);
    let (private_at, public_at) = (private.local_addr()?, public.local_addr()?);
    let has_proxy = options.behind_proxy;
    let api_scheme = scheme(private_at, api_tls.is_some(), has_proxy, "--api-certificate and --api-private-key")?;
    let has_proxy = has_proxy || options.public_url.as_ref().is_some_and(|url| url.starts_with("https:"));
    let public_scheme = scheme(public_at, public_tls.is_some(), has_proxy, "--certificate and --private-key")?;
    let public_url = options.public_url.unwrap_or_else(|| {
        if public_at.ip().is_unspecified() {
            tracing::warn!("payment requests name localhost, so only this machine can pay them; give --public-url");
            return format!("{public_scheme}://localhost:{}", public_at.port());
        }
        format!("{public_scheme}://{public_at}")
    });
    let mut addresses = serde_json::json!({ "api": format!("{api_scheme}://{private_at}"), "public": public_url });
    let server = Arc::new(Server { merchant, public_url: public_url.into() });
    if let Some(address) = &options.metrics {
        let listener = listen::bind(address).await?;
        addresses["metrics"] = format!("http://{}/metrics", listener.local_addr()?).into();
        tokio::spawn(listen::serve(listener, routes(server.clone()), None));
    }
    server.merchant.go_online()?;
    let commands = control::listen()?;
    writeln!(std::io::stdout(), "{addresses}")?;
    tokio::spawn(listen::serve(private, api::routes(server.clone()), api_tls));
    tokio::spawn(listen::serve(public, public::routes(server.clone()), public_tls));
    tokio::select! {
        () = control::serve(commands, &server.merchant) => {}
        () = signals.next() => {}
    }
    control::unlisten();
    server.merchant.close().await;
    Ok(())
}
