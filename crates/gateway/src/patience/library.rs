//! What a client does when it gets no reply in time, or a refusal, by the library that it names.
//!
//! One that is not known may give all replies of a pipeline one timeout, and then send the whole again. So its pipeline
//! is refused in time, unless it asks for patience. `journal/patience.md` has what each library does.

use std::time::Duration;

use bytes::Bytes;

/// The shortest timeout for all replies that is known is go-redis's, of 3 s. The refusals need the rest.
const REPLY_WAIT_MAX: Duration = Duration::from_secs(2);
/// `redis.asyncio` gives a whole send 5 s.
const SEND_WAIT_MAX: Duration = Duration::from_millis(1500);
/// redis-py waits 5 s for each read, and Ruby's clients 1 s.
const REDIS_PY_SILENCE_MAX: Duration = Duration::from_secs(3);
const RUBY_SILENCE_MAX: Duration = Duration::from_millis(600);
/// `redis-cli --pipe` ends with an ECHO of so many random bytes.
const PIPE_MARK_BYTES: usize = 20;
/// Of the prefix that Celery can be given for all its keys. Each command of redis-py is searched so far.
const PREFIX_BYTES_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Library {
    Unnamed,
    /// It has a name that is not known here.
    Other,
    /// It gives all replies of a pipeline one timeout, and then sends the whole again.
    GoRedis,
    /// It sends a whole pipeline again if one read takes too long. Its asyncio client also does if the whole send does,
    /// and names itself just as the blocking one does.
    RedisPy,
    /// redis-rb or redis-client. It sends a whole pipeline again if one read or one write takes too long.
    Ruby,
    /// ioredis or node-redis. Neither sends a command again that has had its reply.
    Node,
    /// It never sends a pipeline again.
    Patient,
}

impl Library {
    fn named(name: &[u8], is_in_cluster: bool) -> Library {
        let is = |starts: &[&str]| starts.iter().any(|start| name.starts_with(start.as_bytes()));
        match () {
            () if is(&["redis-py", "valkey-py"]) => Library::RedisPy,
            () if is(&["ioredis", "node-redis"]) => Library::Node,
            () if is(&["go-redis"]) => Library::GoRedis,
            () if is(&["redis-rb", "redis-client"]) => Library::Ruby,
            () if is(&["Glide", "Lettuce", "jedis", "SE.Redis"]) => Library::Patient,
            // Its cluster client has the same name, and can be set to send again after a timeout.
            () if is(&["redis-rs"]) && !is_in_cluster => Library::Patient,
            () => Library::Other,
        }
    }
}

/// What a connection knows of its client, from the commands that have come.
pub struct Habits {
    pub library: Library,
    /// By `CLIENT PATIENT ON`, or by the gateway's `--patient`.
    asks_for_patience: bool,
    /// What a `RESET` makes of that.
    is_gateway_patient: bool,
    /// Its last command is the one that ends a `redis-cli --pipe`. Any further one shows that it is another client.
    has_ended_pipe: bool,
    /// Its last WATCH has not been followed by an EXEC, or by anything else that ends it.
    pub is_watching: bool,
    /// A CLIENT REPLY has come since every command was last answered.
    pub changes_replies: bool,
    /// It has sent a command that only Celery's transport or its result backend sends.
    is_celery: bool,
    /// Its last command takes a cursor.
    is_scanning: bool,
    is_in_cluster: bool,
    /// The deadline of one call. A client of this gateway must allow for that.
    timeout: Duration,
}

impl Habits {
    pub fn new(is_gateway_patient: bool, is_in_cluster: bool, timeout: Duration) -> Habits {
        Habits {
            library: Library::Unnamed,
            asks_for_patience: is_gateway_patient,
            is_gateway_patient,
            has_ended_pipe: false,
            is_watching: false,
            changes_replies: false,
            is_celery: false,
            is_scanning: false,
            is_in_cluster,
            timeout,
        }
    }

    /// Learns from a command as it arrives, which may be long before its turn.
    pub fn note(&mut self, words: &[Bytes]) {
        let is = |word: &Bytes, name: &str| word.eq_ignore_ascii_case(name.as_bytes());
        let is_any = |names: &[&str]| names.iter().any(|name| is(&words[0], name));
        self.is_scanning = is_any(&["scan", "hscan", "sscan", "zscan"]);
        self.is_watching =
            is(&words[0], "watch") || (self.is_watching && !is_any(&["exec", "discard", "unwatch", "reset"]));
        self.has_ended_pipe = self.library == Library::Unnamed && ends_pipe(words);
        match words {
            [client, setinfo, attribute, name]
                if is(client, "client") && is(setinfo, "setinfo") && is(attribute, "lib-name") =>
            {
                self.library = Library::named(name, self.is_in_cluster);
            }
            [client, patient, switch] if is(client, "client") && is(patient, "patient") => {
                self.asks_for_patience = parse_switch(switch).unwrap_or(self.asks_for_patience);
            }
            [client, reply, _] if is(client, "client") && is(reply, "reply") => self.changes_replies = true,
            [reset] if is(reset, "reset") => self.asks_for_patience = self.is_gateway_patient,
            _ => {}
        }
        self.is_celery = self.is_celery || (self.library == Library::RedisPy && is_of_celery(words));
    }

    /// The same for a GET.
    pub fn note_get(&mut self) {
        (self.is_scanning, self.has_ended_pipe) = (false, false);
    }

    fn times_all_replies(&self) -> bool {
        matches!(self.library, Library::Unnamed | Library::Other | Library::GoRedis)
            && !self.asks_for_patience
            && !self.has_ended_pipe
    }

    /// How long a command may wait for its turn in a pipeline that has written.
    pub fn reply_wait_max(&self) -> Option<Duration> {
        let limit =
            if self.library == Library::GoRedis { REPLY_WAIT_MAX.min(self.timeout) } else { self.timeout };
        self.times_all_replies().then_some(limit)
    }

    /// How long one command may keep such a pipeline without any reply.
    pub fn silence_max(&self) -> Option<Duration> {
        match self.library {
            Library::RedisPy => Some(REDIS_PY_SILENCE_MAX),
            Library::Ruby => Some(RUBY_SILENCE_MAX),
            _ => None,
        }
    }

    /// The same for one call. Whoever has asked for patience, or has raised the gateway's timeout, waits for a whole one.
    pub fn call_time_max(&self) -> Option<Duration> {
        self.silence_max().filter(|_| self.timeout <= REPLY_WAIT_MAX && !self.asks_for_patience)
    }

    /// Whether it would give up if it had no reply through the end of one turn and all of the next.
    pub fn needs_reply_from_each_turn(&self) -> bool {
        self.library == Library::Ruby && self.call_time_max().is_some()
    }

    /// Whether a lost connection can make it send a command again whose reply it has been sent.
    pub fn may_repeat_answered(&self) -> bool {
        !matches!(self.library, Library::Node | Library::Patient) && !self.is_celery
    }

    /// For how long a pipeline may be read slowly. The client `reads_along` if it takes replies while it sends.
    pub fn send_wait_max(&self, has_written: bool, reads_along: bool) -> Option<Duration> {
        match self.library {
            Library::RedisPy => Some(SEND_WAIT_MAX),
            Library::Ruby => Some(Duration::ZERO),
            _ if !self.times_all_replies() => None,
            // Only a command that has been read has an age.
            _ if has_written => Some(Duration::ZERO),
            _ => (!reads_along).then_some(SEND_WAIT_MAX),
        }
    }

    /// Whether its send may stay blocked for as long as its commands run.
    pub fn sends_patiently(&self) -> bool {
        self.asks_for_patience && !matches!(self.library, Library::RedisPy | Library::Ruby)
    }
}

impl Habits {
    /// Celery's worker ends at any error of redis-py but those of a lost connection, among which that counts `LOADING`.
    pub fn needs_loading_in_outage(&self) -> bool {
        self.library == Library::RedisPy && !self.is_in_cluster
    }

    /// redis-py logs in before it names itself.
    pub fn needs_loading_at_login(&self) -> bool {
        matches!(self.library, Library::RedisPy | Library::Unnamed) && !self.is_in_cluster
    }
}

/// What phpredis needs if its only command is refused. It gives no name, so all such clients get this.
impl Habits {
    /// It leaves the error of a scan unread, and from then on gives each call the reply before its own. A new connection
    /// ends that.
    pub fn must_reconnect_after_refusal(&self) -> bool {
        self.library == Library::Unnamed && self.is_scanning && !self.is_watching
    }

    /// Its cluster client shows any error but `CLUSTERDOWN` as an absent key.
    pub fn needs_cluster_down(&self) -> bool {
        self.library == Library::Unnamed && self.is_in_cluster
    }
}

/// Celery's transport, kombu, names only redis-py, whose retries it leaves off. It is known by its keys: those of its bindings and
/// of its unacknowledged tasks, and in a pop a queue that is followed by its numbered priorities.
///
/// Each pipeline of its result backend is one transaction. That announces each result on a channel, and in newer versions names Celery.
/// A mere read of a result may be any program's.
fn is_of_celery(words: &[Bytes]) -> bool {
    const BINDING: &[u8] = b"_kombu.binding.";
    const RESULT: &[u8] = b"celery-task-meta-";
    let has =
        |key: &[u8], mark: &[u8]| key.windows(mark.len()).take(PREFIX_BYTES_MAX).any(|part| part == mark);
    match words {
        [client, setinfo, _, name]
            if client.eq_ignore_ascii_case(b"client") && setinfo.eq_ignore_ascii_case(b"setinfo") =>
        {
            name.starts_with(b"redis-py(celery_v")
        }
        [name, channel, _] if name.eq_ignore_ascii_case(b"publish") => has(channel, RESULT),
        [name, queues @ .., _, last, _] if name.eq_ignore_ascii_case(b"brpop") => {
            last.last().is_some_and(u8::is_ascii_digit) && queues.iter().any(|queue| last.starts_with(queue))
        }
        [_, key, ..] => {
            key.ends_with(b"unacked_index") || key.ends_with(b"unacked_mutex") || has(key, BINDING)
        }
        _ => false,
    }
}

pub fn parse_switch(word: &[u8]) -> Option<bool> {
    let is_on = word.eq_ignore_ascii_case(b"on");
    (is_on || word.eq_ignore_ascii_case(b"off")).then_some(is_on)
}

/// Whether this is the last command of `redis-cli --pipe`, which sends nothing again, and waits for this very reply.
pub fn ends_pipe(words: &[Bytes]) -> bool {
    matches!(words, [echo, mark] if echo == "ECHO" && mark.len() == PIPE_MARK_BYTES && !mark.is_ascii())
}

#[test]
fn only_a_library_that_is_known_to_be_safe_has_patience_unasked() {
    let has_patience = |command: &str, is_in_cluster| {
        let mut habits = Habits::new(false, is_in_cluster, Duration::ZERO);
        habits.note(&Vec::from_iter(command.split(' ').map(|word| Bytes::from(word.to_owned()))));
        habits.reply_wait_max().is_none()
    };
    let naming = |name| format!("CLIENT SETINFO LIB-NAME {name}");
    for name in [
        "jedis(spring-data-redis_v4)",
        "SE.Redis",
        "redis-rb",
        "redis-client(sidekiq)",
        "redis-rs",
        "ioredis",
    ] {
        assert!(has_patience(&naming(name), false), "{name}");
    }
    for command in
        [&naming("go-redis(,go1.24)"), &naming("mine"), "CLIENT PATIENT maybe", "ECHO exactly-twenty-bytes"]
    {
        assert!(!has_patience(command, false), "{command}");
    }
    assert!(!has_patience(&naming("redis-rs"), true));
    assert!(has_patience("client patient on", true));
}

#[test]
fn patience_ends_with_its_cause() {
    let has_patience = |is_gateway_patient, commands: &[&str]| {
        let mut habits = Habits::new(is_gateway_patient, false, Duration::ZERO);
        for command in commands {
            habits.note(&Vec::from_iter(command.split(' ').map(|word| Bytes::from(word.to_owned()))));
        }
        habits.reply_wait_max().is_none()
    };
    let mark = format!("ECHO {}", "é".repeat(PIPE_MARK_BYTES / 2));
    assert!(has_patience(false, &["INCR n", &mark]));
    assert!(!has_patience(false, &[&mark, "INCR n"]));
    assert!(!has_patience(false, &["CLIENT PATIENT ON", "RESET"]));
    assert!(has_patience(true, &["CLIENT PATIENT OFF", "RESET"]));
}
