//! The catalog in etcd, through its JSON gateway, which spares the build a protobuf compiler.
//!
//! `ppool/POOL/leader` lives on the leader's lease. `ppool/POOL/memo` is written only while it does.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use ureq::Agent;
use ureq::tls::{self, Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig};

use super::interface::{Catalog, Cause};
use super::worker::{Explained, Failure, OpenError, Store, TICK, Worker};

const LEASE: Duration = Duration::from_secs(2);
/// Short enough to try another endpoint before the lease ends.
const REQUEST_TIME_MAX: Duration = Duration::from_millis(750);
/// etcd is slow to check a password, on purpose.
const LOGIN_TIME_MAX: Duration = Duration::from_secs(5);
/// What etcd's refusals say. Its codes tell less: a wrong password is an "invalid argument".
const CAUSES: [(&str, Cause); 7] = [
    ("database space exceeded", Cause::Full),
    ("authentication failed", Cause::Login),
    ("user name is empty", Cause::Login),
    ("invalid auth token", Cause::Login),
    ("revision of auth store is old", Cause::Login),
    ("permission denied", Cause::Permission),
    ("CommonName", Cause::CommonName),
];

pub struct EtcdLogin {
    pub user: String,
    pub password: String,
}

pub struct EtcdConfig {
    /// Such as `https://etcd1:2379`. Without a scheme, `https` if there is an authority and else `http`.
    pub endpoints: Vec<String>,
    /// A PEM file: who may sign etcd's certificate.
    // With the next: TLS to an etcd that uses it; not measured. Off, as they need your own certificates. No journal
    // entry; see SECURITY.md.
    pub authority: Option<PathBuf>,
    /// PEM files: our certificate chain, and its key.
    pub identity: Option<(PathBuf, PathBuf)>,
    /// For an etcd that has users.
    pub login: Option<EtcdLogin>,
}

pub fn etcd(config: EtcdConfig, pool_id: &str) -> Result<impl Catalog + use<>, OpenError> {
    let scheme = if config.authority.is_some() { "https://" } else { "http://" };
    let mut endpoints = Vec::new();
    for given in &config.endpoints {
        if given.contains('@') {
            return Err(OpenError(
                "put no user into a URL of etcd; use --etcd-user and --etcd-password-file".into(),
            ));
        }
        let url = if given.contains("://") { given.clone() } else { format!("{scheme}{given}") };
        if !url.starts_with(scheme) || url.parse::<ureq::http::Uri>().is_err() {
            let advice = "use http://HOST:PORT, or https://HOST:PORT with --etcd-ca";
            return Err(OpenError(format!("cannot use {given} for etcd; {advice}")));
        }
        endpoints.push(url.trim_end_matches('/').to_owned());
    }
    if endpoints.is_empty() {
        return Err(OpenError("name at least one endpoint of etcd".into()));
    }
    let agent = Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
    let agent = agent.tls_config(tls_config(&config)?).build().into();
    let key = |name| BASE64_STANDARD.encode(format!("ppool/{pool_id}/{name}"));
    Ok(Worker::start(Etcd {
        agent,
        endpoints,
        leader_key: key("leader"),
        memo_key: key("memo"),
        lease: None,
        login: config.login,
        token: None,
    }))
}

struct Etcd {
    agent: Agent,
    /// The first is the one in use.
    endpoints: Vec<String>,
    leader_key: String,
    memo_key: String,
    /// Its id, in decimal.
    lease: Option<String>,
    login: Option<EtcdLogin>,
    token: Option<String>,
}

impl Etcd {
    /// Logs in whenever etcd refuses, for a token expires, and users may be switched on or off at any time.
    fn call(&mut self, method: &str, request: Value) -> Result<Value, Explained> {
        let refusal = match self.post(method, &request, REQUEST_TIME_MAX) {
            Err(refusal) if matches!(refusal.cause, Cause::Login | Cause::Permission) => refusal,
            outcome => return outcome,
        };
        self.token = None;
        let Some(EtcdLogin { user, password }) = &self.login else { return Err(refusal) };
        let login = json!({"name": user, "password": password});
        self.token =
            self.post("auth/authenticate", &login, LOGIN_TIME_MAX)?["token"].as_str().map(Into::into);
        self.post(method, &request, REQUEST_TIME_MAX)
    }

    fn post(&mut self, method: &str, request: &Value, time_max: Duration) -> Result<Value, Explained> {
        let url = format!("{}/v3/{method}", self.endpoints[0]);
        let mut post = self.agent.post(&url).config().timeout_global(Some(time_max)).build();
        if let Some(token) = &self.token {
            post = post.header("Authorization", token);
        }
        let answer = post.send(request.to_string()).and_then(|mut reply| reply.body_mut().read_to_string());
        let (cause, said) = match answer {
            Err(error) => (Cause::Unreachable, error.to_string()),
            // A streaming method reports its failure under a status of 200, so only the body tells.
            Ok(body) => match serde_json::from_str::<Value>(&body).unwrap_or_default() {
                reply if reply.get("result").unwrap_or(&reply).get("header").is_some() => return Ok(reply),
                reply => {
                    let said = reply.get("error").unwrap_or(&reply);
                    let said = said.get("message").unwrap_or(said).as_str().unwrap_or(body.trim());
                    let known = CAUSES.into_iter().find(|(words, _)| said.contains(words));
                    (known.map_or(Cause::Refused, |(_, cause)| cause), format!("{said:.200}"))
                }
            },
        };
        // Every member would give the other answers alike.
        if matches!(cause, Cause::Unreachable | Cause::Refused) {
            self.endpoints.rotate_left(1);
            // An etcd that has been restored holds back, for ever, any request whose token is newer than its log.
            self.token = None;
        }
        Err(Explained { cause, details: format!("{url}: {said}") })
    }

    fn renewed_lease(&mut self) -> Result<String, Failure> {
        if let Some(lease) = self.lease.clone() {
            // A lease that has expired comes back without a time to live.
            if self.call("lease/keepalive", json!({"ID": lease}))?["result"]["TTL"].is_string() {
                return Ok(lease);
            }
        }
        let granted = self.call("lease/grant", json!({"TTL": LEASE.as_secs()}))?;
        Ok(self.lease.insert(granted["ID"].as_str().ok_or("etcd granted no lease")?.into()).clone())
    }

    fn read(&mut self, key: String) -> Result<Option<Value>, Failure> {
        Ok(self.call("kv/range", json!({"key": key}))?["kvs"].get(0).cloned())
    }

    /// Puts if the leader's key has that lease, where "0" stands for no leader.
    fn put_under(&mut self, lease: &str, put: Value) -> Result<bool, Failure> {
        let compare = json!({"key": self.leader_key, "target": "LEASE", "result": "EQUAL", "lease": lease});
        let reply = self.call("kv/txn", json!({"compare": [compare], "success": [{"request_put": put}]}))?;
        Ok(reply["succeeded"] == true)
    }
}

impl Store for Etcd {
    fn hold_lead(&mut self) -> Result<Option<Duration>, Failure> {
        let lease = self.renewed_lease()?;
        let leads = match self.read(self.leader_key.clone())? {
            Some(leader) => leader["lease"] == lease,
            None => self.put_under("0", json!({"key": self.leader_key, "lease": lease}))?,
        };
        Ok(leads.then_some(LEASE))
    }

    #[expect(clippy::disallowed_methods, reason = "a store has a thread of its own")]
    fn give_way(&mut self) -> Result<(), Failure> {
        // If this fails, the lease runs out.
        if let Some(lease) = self.lease.take() {
            self.call("lease/revoke", json!({"ID": lease}))?;
        }
        // A standby asks once in each tick.
        std::thread::sleep(TICK * 2);
        Ok(())
    }

    fn load(&mut self) -> Result<Option<Vec<u8>>, Failure> {
        let entry = self.read(self.memo_key.clone())?;
        let text = entry.as_ref().and_then(|entry| entry["value"].as_str());
        Ok(text.map(|text| BASE64_STANDARD.decode(text)).transpose()?)
    }

    fn store(&mut self, memo: &[u8]) -> Result<(), Failure> {
        let Some(lease) = self.lease.clone() else { return Ok(()) };
        self.put_under(&lease, json!({"key": self.memo_key, "value": BASE64_STANDARD.encode(memo)})).map(drop)
    }
}

fn tls_config(config: &EtcdConfig) -> Result<TlsConfig, OpenError> {
    let roots = config.authority.as_ref().map(|path| from_pem(path, certificates)).transpose()?;
    let mut identity = None;
    if let Some((chain, key)) = &config.identity {
        // ureq would panic.
        fabric::tls::check_identity(chain, key).map_err(|failure| {
            OpenError(format!(
                "cannot use {} with {} for TLS to etcd: {failure}; it takes a certificate of X.509 version 3, and its own key",
                chain.display(),
                key.display()
            ))
        })?;
        let key = from_pem(key, |pem| Ok(PrivateKey::from_pem(pem)?))?;
        identity = Some(ClientCert::new_with_certs(&from_pem(chain, certificates)?, key));
    }
    let builder = TlsConfig::builder().unversioned_rustls_crypto_provider(fabric::tls::provider());
    Ok(builder
        .root_certs(RootCerts::Specific(Arc::new(roots.unwrap_or_default())))
        .client_cert(identity)
        .build())
}

fn from_pem<T>(path: &Path, parse: impl Fn(&[u8]) -> Result<T, Failure>) -> Result<T, OpenError> {
    let parsed = std::fs::read(path).map_err(Failure::from).and_then(|pem| parse(&pem));
    parsed.map_err(|failure| OpenError(format!("cannot use {} for TLS to etcd: {failure}", path.display())))
}

fn certificates(pem: &[u8]) -> Result<Vec<Certificate<'static>>, Failure> {
    let mut found = Vec::new();
    for item in tls::parse_pem(pem) {
        if let PemItem::Certificate(certificate) = item? {
            found.push(certificate);
        }
    }
    if found.is_empty() { Err("it holds no certificate".into()) } else { Ok(found) }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// It is silent to any request with the first token that it has given out.
    fn serve_as_restored(listener: TcpListener) {
        let (mut tokens, mut open) = (0, Vec::new());
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            tokens += u32::from(head.contains("authenticate"));
            let reply = if head.contains("authenticate") || head.contains("<token ") {
                json!({"header": {}, "token": format!("<token {tokens}>"), "ID": "7", "succeeded": true})
            } else {
                json!({"error": "user name is empty"})
            };
            if !head.contains("<token 1>") {
                let length = reply.to_string().len();
                let _ = write!(
                    stream,
                    "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{reply}"
                );
            }
            open.push(stream);
        }
    }

    #[test]
    fn a_token_to_which_etcd_is_silent_is_replaced() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoints = vec![listener.local_addr().unwrap().to_string()];
        std::thread::spawn(|| serve_as_restored(listener));
        let login = Some(EtcdLogin { user: "pool".into(), password: "word".into() });
        fabric::tcp::block_on(async {
            let catalog =
                etcd(EtcdConfig { endpoints, authority: None, identity: None, login }, "pool").unwrap();
            let host = fabric::tcp::host(&fabric::PoolFile::generate(Vec::new())).unwrap();
            host.timeout(Duration::from_secs(60), catalog.campaign()).await.expect("it never leads");
        });
    }
}
