//! `top`: the hot keys and the slow commands of the whole pool. Each gateway knows only its own, so this asks all and adds up.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use fabric::TlsFiles;
use fabric::tcp::Stream;
use fabric::tls::TlsConnector;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::follow::wire::{Reply, Wire, nonsense, number, put_command};
use crate::inspect::{CLEAR_SCREEN, exit_on_q};
use crate::options::PoolPath;
use crate::traffic::listed_by_up;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
const ANSWER_BYTES_MAX: u64 = 4 << 20;
/// Slow commands that are older are left out.
const RECENT_S: u64 = 60;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolPath,
    /// Where the gateways serve their clients. Name each one, and not a balancer [default: those of `ppool up`]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    gateway: Vec<String>,
    /// A file with the password. It can also come from PPOOL_PASSWORD
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The user whose password that is. It needs +info +hotkeys +slowlog|get
    #[arg(long, default_value = "default")]
    user: String,
    /// Connect over TLS, and trust this authority (PEM)
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// How many keys and commands to show
    #[arg(long, default_value_t = 10)]
    rows: usize,
    /// Print once, and fail unless every gateway has answered
    #[arg(long)]
    once: bool,
}

/// What one gateway says.
struct Report {
    clients: u64,
    commands_per_s: u64,
    hot_keys: Vec<(Bytes, u64)>,
    slow_commands: Vec<SlowCommand>,
}

struct SlowCommand {
    unix_s: u64,
    microseconds: u64,
    /// Its name, and its first key.
    words: Vec<Bytes>,
    client: String,
}

pub fn run(args: Args) -> Result<()> {
    let gateways = match &args.gateway[..] {
        [] => listed_by_up(&args.pool.path, "addr").unwrap_or_default(),
        named => named.to_vec(),
    };
    ensure!(!gateways.is_empty(), "no gateway is known; name each with --gateway HOST:PORT");
    let read = |file: &PathBuf| {
        fabric::read_private(file).with_context(|| format!("cannot read {}", file.display()))
    };
    let text = args.password_file.as_ref().map(read).transpose()?.or(std::env::var("PPOOL_PASSWORD").ok());
    let password = text.as_deref().and_then(|text| fabric::password_in(text).lines().next());
    let login = password.map(|password| ["AUTH", &args.user, password]);
    ensure!(args.user == "default" || login.is_some(), "--user needs a password; use --password-file");
    let files = |authority| TlsFiles { authority, certificate: PathBuf::new(), key: PathBuf::new() };
    let tls = args.tls_ca.clone().map(|authority| files(authority).connector()).transpose()?;

    let is_on_screen = !args.once && io::stdout().is_terminal();
    if is_on_screen {
        std::thread::spawn(exit_on_q);
    }
    fabric::tcp::block_on(async {
        loop {
            let ask = async |address| {
                let answer = tokio::time::timeout(ANSWER_TIME_MAX, ask(address, login, tls.as_ref())).await;
                answer.context("it does not answer")?
            };
            let reports = join_all(gateways.iter().map(String::as_str).map(ask)).await;
            // One write for a whole screen, which would otherwise flicker.
            let mut output = Vec::from(if is_on_screen { CLEAR_SCREEN } else { "" });
            write_screen(&mut output, &gateways, &reports, args.rows)?;
            writeln!(output, "{}", if is_on_screen { "\npress q to quit" } else { "" })?;
            io::stdout().write_all(&output)?;
            if args.once {
                let failure =
                    gateways.iter().zip(reports).find_map(|(address, it)| Some((address, it.err()?)));
                return failure
                    .map_or(Ok(()), |(address, error)| Err(error.context(format!("cannot ask {address}"))));
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    })
}

async fn ask(address: &str, login: Option<[&str; 3]>, tls: Option<&TlsConnector>) -> Result<Report> {
    let socket = TcpStream::connect(address).await?;
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let mut stream: Box<dyn Stream> = match tls {
        Some(tls) => Box::new(tls.connect(host.to_owned().try_into()?, socket).await?),
        None => Box::new(socket),
    };
    let questions: [&[&str]; 4] =
        [&["INFO", "clients", "stats"], &["HOTKEYS", "-1"], &["SLOWLOG", "GET", "-1"], &["QUIT"]];
    let (mut request, mut answer) = (Vec::new(), Vec::new());
    for words in login.iter().map(|words| &words[..]).chain(questions) {
        put_command(&mut request, &Vec::from_iter(words.iter().map(|word| word.as_bytes())));
    }
    stream.write_all(&request).await?;
    stream.flush().await?;
    // What has come before an abrupt end may say why.
    let ending = stream.take(ANSWER_BYTES_MAX).read_to_end(&mut answer).await;
    if answer.is_empty() {
        ending?;
    }
    Answers(Wire::new(&answer[..])).report(login.is_some())
}

struct Answers<'a>(Wire<&'a [u8]>);

impl Answers<'_> {
    fn report(mut self, has_logged_in: bool) -> Result<Report> {
        if has_logged_in {
            self.word()?;
        }
        let info = String::from_utf8_lossy(&self.word()?).into_owned();
        let field =
            |name: &str| number(info.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default());
        let hot_keys = (0..self.count()? / 2).map(|_| Ok((self.word()?, number(self.word()?)?)));
        Ok(Report {
            // One of them is this program.
            clients: field("connected_clients:")?.saturating_sub(1),
            commands_per_s: field("instantaneous_ops_per_sec:")?,
            hot_keys: hot_keys.collect::<Result<_>>()?,
            slow_commands: (0..self.count()?).map(|_| self.slow_command()).collect::<Result<_>>()?,
        })
    }

    fn slow_command(&mut self) -> Result<SlowCommand> {
        ensure!(self.count()? == 6, nonsense());
        let (_, unix_s, microseconds) = (self.word()?, number(self.word()?)?, number(self.word()?)?);
        let words = (0..self.count()?).map(|_| self.word()).collect::<Result<_>>()?;
        let client = format!("{} {}", self.word()?.escape_ascii(), self.word()?.escape_ascii());
        Ok(SlowCommand { unix_s, microseconds, words, client })
    }

    fn reply(&mut self) -> Result<Reply> {
        match self.0.reply()? {
            Reply::Error(text) if text.starts_with("NOAUTH") => {
                bail!("it needs a password; use --password-file")
            }
            Reply::Error(text) => bail!("it answers: {text}"),
            reply => Ok(reply),
        }
    }

    fn word(&mut self) -> Result<Bytes> {
        match self.reply()? {
            Reply::Bulk(word) => Ok(word),
            Reply::Line(line) => Ok(line.into()),
            _ => bail!(nonsense()),
        }
    }

    fn count(&mut self) -> Result<u64> {
        if let Reply::Array(count) = self.reply()? { Ok(count) } else { bail!(nonsense()) }
    }
}

fn write_screen(
    output: &mut impl Write,
    gateways: &[String],
    reports: &[Result<Report>],
    rows: usize,
) -> Result<()> {
    writeln!(output, "{:>12}  {:>8}  gateway", "commands/s", "clients")?;
    for (address, report) in gateways.iter().zip(reports) {
        match report {
            Ok(report) => writeln!(output, "{:12}  {:8}  {address}", report.commands_per_s, report.clients)?,
            Err(error) => writeln!(output, "{:>12}  {:>8}  {address}: {error:#}", "?", "?")?,
        }
    }

    let mut heat = BTreeMap::<&Bytes, (u64, usize)>::new();
    for (key, commands) in reports.iter().flatten().flat_map(|report| &report.hot_keys) {
        let (sum, gateways) = heat.entry(key).or_default();
        (*sum, *gateways) = (*sum + commands, *gateways + 1);
    }
    let mut hottest = Vec::from_iter(heat);
    hottest.sort_by_key(|&(_, heat)| Reverse(heat));
    writeln!(output, "\n{:>12}  {:>8}  hot key", "commands", "gateways")?;
    for (key, (commands, gateways)) in hottest.into_iter().take(rows) {
        writeln!(output, "{commands:12}  {gateways:8}  {}", key.escape_ascii())?;
    }

    let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let all = gateways.iter().zip(reports).flat_map(|(address, report)| {
        report.iter().flat_map(|report| &report.slow_commands).map(move |command| (address, command))
    });
    let mut slowest = Vec::from_iter(all.filter(|(_, command)| command.unix_s + RECENT_S >= now_s));
    slowest.sort_by_key(|(_, command)| Reverse(command.microseconds));
    writeln!(output, "\n{:>12}  {:>8}  slow command of the last minute", "took", "ago")?;
    for (address, SlowCommand { unix_s, microseconds, words, client }) in slowest.into_iter().take(rows) {
        let words = Vec::from_iter(words.iter().map(|word| word.escape_ascii().to_string())).join(" ");
        let (took_ms, ago_s) = (*microseconds as f64 / 1000.0, now_s.saturating_sub(*unix_s));
        writeln!(
            output,
            "{took_ms:9.1} ms  {ago_s:6} s  {words}  (on {address}, from {})",
            client.trim_end()
        )?;
    }
    Ok(())
}
