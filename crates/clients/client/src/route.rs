//! How one gateway is reached: its URL, any password in that, and the proxy that the environment names.

use crate::connections::Connections;
use crate::failover::retry_after;
use crate::text::escaped;
use crate::{ClientError, public_url, tls};
use ipnet::IpNet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use ureq::http::Uri;
use ureq::http::header::RETRY_AFTER;
use ureq::tls::TlsConfig;
use ureq::unversioned::resolver::{DefaultResolver, Resolver};
use ureq::{Agent, Proxy, ProxyProtocol};

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub body: Vec<u8>,
    /// Zero unless it asks the client to wait.
    pub retry_after: Duration,
}

/// Reads a variable of the environment.
pub type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

/// The variable that names the proxy for a URL, if any does.
pub fn proxy_variable(url: &str) -> Option<String> {
    proxy_setting(&url.parse().ok()?, &from_process).map(|(name, _)| name)
}

pub fn from_process(name: &str) -> Option<String> {
    std::env::var_os(name).map(|value| value.to_string_lossy().into_owned())
}

/// As in curl, the scheme's own variable comes before `all_proxy`, and lower case before upper. `ureq` could read them too,
/// but it ignores the scheme, and connects directly if it cannot parse the value.
fn proxy_setting(uri: &Uri, environment: Environment) -> Option<(String, String)> {
    let read = |name: &str| {
        let mut cases = [name.to_owned(), name.to_uppercase()].into_iter();
        cases.find_map(|name| environment(&name).filter(|value| !value.is_empty()).map(|value| (name, value)))
    };
    let (_, exempt) = read("no_proxy").unwrap_or_default();
    if exempt.split([',', ' ', '\t']).any(|entry| exempts(entry, uri)) {
        return None;
    }
    read(&format!("{}_proxy", uri.scheme_str()?)).or_else(|| read("all_proxy"))
}

/// Whether an entry of `no_proxy` covers a URL. `ureq` knows whole hosts and wildcards. Curl also takes a network, and lets a
/// domain cover itself and all below it, with or without a dot at either end.
fn exempts(entry: &str, uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default();
    let domain = |text: &str| format!(".{}", text.trim_matches('.').to_ascii_lowercase());
    let is_covered = match address(host) {
        Some(host) => address(entry) == Some(host) || entry.parse::<IpNet>().is_ok_and(|it| it.contains(&host)),
        None => domain(host).ends_with(&domain(entry)),
    };
    is_covered || Proxy::builder(ProxyProtocol::Http).no_proxy(entry).build().is_ok_and(|it| it.is_no_proxy(uri))
}

fn address(text: &str) -> Option<IpAddr> {
    text.trim_matches(['[', ']']).parse().ok()
}

/// Its `Debug` and its errors leave out the password.
#[derive(Clone)]
pub struct Route {
    connections: Arc<Connections>,
    url: String,
    /// The variable that named its proxy.
    proxy: Option<String>,
    /// Whether its user can name a private authority for it.
    pub takes_authority: bool,
}

impl std::fmt::Debug for Route {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&public_url(&self.url))
    }
}

impl Route {
    /// The URL's parts, if it is a gateway's.
    pub fn parse(url: &str) -> Option<Uri> {
        let uri: Uri = url.parse().ok()?;
        let host_and_port = uri.authority()?.as_str().rsplit('@').next()?;
        // A password with a slash in it would pass for a port and a path.
        let has_sound_port = uri.port().is_some() || Some(host_and_port.trim_end_matches(':')) == uri.host();
        (matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none() && has_sound_port).then_some(uri)
    }

    pub fn new(url: &str, uri: &Uri, tls: TlsConfig, environment: Environment) -> Result<Self, ClientError> {
        Self::with_resolver(url, uri, tls, environment, DefaultResolver::default())
    }

    fn with_resolver(
        url: &str,
        uri: &Uri,
        tls: TlsConfig,
        environment: Environment,
        resolver: impl Resolver,
    ) -> Result<Self, ClientError> {
        let setting = proxy_setting(uri, environment);
        let proxy =
            setting.as_ref().map(|(name, value)| Proxy::new(value).map_err(|_| ClientError::Proxy(name.clone())));
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(256)
            .max_idle_connections_per_host(256)
            .proxy(proxy.transpose()?)
            .tls_config(tls);
        let url = url.trim_end_matches('/').to_owned();
        let connections = Arc::new(Connections::new(config.build(), uri.host().and_then(address).is_none(), resolver));
        Ok(Self { connections, url, proxy: setting.map(|(name, _)| name), takes_authority: true })
    }

    /// Makes one request, a POST if there is a body.
    pub fn exchange(&self, path: &str, body: Option<&[u8]>, timeout: Duration) -> Result<Reply, String> {
        let began = Instant::now();
        let reply = self.send(path, body, timeout);
        if !matches!(reply, Ok(Reply { status: 200..300 | 400, .. })) {
            self.connections.leave(began, Instant::now());
        }
        reply.map_err(|error| {
            let way = self.way();
            // A payee chooses its own path.
            format!(
                "{self:?}{}{way}: {}",
                escaped(path),
                tls::certificate_fault(&error, self.takes_authority).unwrap_or_else(|| error.to_string())
            )
        })
    }

    /// Moves to the next address of the host's name, after a reply that looked sound and was of no use.
    pub fn try_next_address(&self) {
        let now = Instant::now();
        self.connections.leave(now, now);
    }

    /// Names its proxy's variable, if it has one, for the end of an error that may be the proxy's own.
    pub fn way(&self) -> String {
        self.proxy.as_ref().map(|name| format!(", through the proxy in {name}")).unwrap_or_default()
    }

    /// What is wrong with the gateway's certificate, if it shows one in time and that is refused.
    pub fn certificate_fault(&self, timeout: Duration) -> Option<String> {
        let fault = tls::certificate_fault(&self.send("/v1/info", None, timeout).err()?, self.takes_authority)?;
        Some(format!("{self:?}: {fault}"))
    }

    fn send(&self, path: &str, body: Option<&[u8]>, timeout: Duration) -> Result<Reply, ureq::Error> {
        let (url, timeout) = (format!("{}{path}", self.url), Some(timeout));
        let agent = self.connections.agent(Instant::now());
        let mut reply = match body {
            Some(body) => {
                agent.post(url).content_type("application/json").config().timeout_global(timeout).build().send(body)
            }
            None => agent.get(url).config().timeout_global(timeout).build().call(),
        }?;
        let (status, body) = (reply.status().as_u16(), reply.body_mut().read_to_vec()?);
        let retry_after = reply.headers().get(RETRY_AFTER).map(|header| retry_after(header.as_bytes(), &body));
        Ok(Reply { status, body, retry_after: retry_after.unwrap_or_default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connections::tests::{Name, server};

    /// The old address is a proxy that has lost its gateway, and keeps its connections open (field-10).
    #[test]
    fn a_client_that_keeps_asking_follows_a_name_away_from_an_address_that_gives_errors() {
        let (name, url) = (Name::default(), "http://bank.test");
        let route =
            Route::with_resolver(url, &url.parse().unwrap(), TlsConfig::default(), &|_| None, name.clone()).unwrap();
        let status = || route.exchange("/v1/time", None, Duration::from_secs(60)).unwrap().status;
        name.point(&[server(502).0]);
        assert_eq!(status(), 502);
        name.point(&[server(200).0]);
        let has_followed = (0..50).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            status() == 200
        });
        assert!(has_followed, "the client stayed with the old address");
    }

    #[test]
    fn only_the_user_and_password_are_left_out() {
        assert_eq!(public_url("https://till:p@ss@bank.example:8443/a@b"), "https://bank.example:8443/a@b");
        assert_eq!(public_url("http://[::1]:3338/@bank"), "http://[::1]:3338/@bank");
        assert!(Route::parse("http://[::1]").is_some() && Route::parse("http://till:pa/ss@bank.example").is_none());
    }

    #[test]
    fn a_url_takes_the_proxy_of_its_scheme_unless_it_is_exempt() {
        let chosen = |url: &str, variables: &[(&str, &str)]| {
            let read = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
            proxy_setting(&url.parse().unwrap(), &read).map(|(name, _)| name)
        };
        let both = [("HTTPS_PROXY", "a"), ("all_proxy", "b"), ("http_proxy", ""), ("NO_PROXY", "x, .inside.example")];
        assert_eq!(chosen("https://bank.example", &both).as_deref(), Some("HTTPS_PROXY"));
        assert_eq!(chosen("http://bank.example", &both).as_deref(), Some("all_proxy"));
        assert_eq!(chosen("http://bank.example", &both[..1]), None);
        assert_eq!(chosen("https://bank.inside.example", &both), None);
    }

    /// Containers and company networks name networks and bare domains (field-13).
    #[test]
    fn no_proxy_takes_the_forms_that_curl_does() {
        for (list, exempt, proxied) in [
            ("10.1.0.0/16", "10.1.2.3:3338", "10.2.0.1"),
            ("x, fd00::/8", "[fd00::1]:3338", "[fe80::1]"),
            ("0:0::1", "[::1]", "[::2]"),
            ("10.0.0.1", "10.0.0.1", "110.0.0.1"),
            ("Bank.example", "a.bank.EXAMPLE", "mybank.example"),
            (".bank.example", "bank.example.", "bank.example.org"),
            ("x bank.example.,,", "bank.example", "example"),
            ("*.bank.example", "a.bank.example", "other.example"),
        ] {
            let read = |name: &str| Some(if name == "no_proxy" { list } else { "proxy" }.to_owned());
            let has_proxy = |host| proxy_setting(&format!("http://{host}").parse().unwrap(), &read).is_some();
            assert_eq!([exempt, proxied].map(has_proxy), [false, true], "{list}");
        }
    }
}
