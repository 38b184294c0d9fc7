//! Keyspace events: the setting that asks for them, and the channels on which they come.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use client::Database;
use serde::{Deserialize, Serialize};

use crate::pubsub::message::{Kind, Message};
use crate::resp::words::parse_integer;

/// In the order in which Redis prints them. `A` stands for the first ten.
const LETTERS: &str = "g$lshzxetdnKEm";
const ALL: u16 = (1 << 10) - 1;
const KEYSPACE: &str = "__keyspace@";
const KEYEVENT: &str = "__keyevent@";

/// The value of `notify-keyspace-events`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Events(pub u16);

impl Events {
    fn has(self, letter: char) -> bool {
        LETTERS.find(letter).is_some_and(|place| self.0 >> place & 1 == 1)
    }

    #[inline]
    pub fn are_on(self) -> bool {
        self.0 != 0 && (self.has('K') || self.has('E'))
    }

    /// The forms in which events of a class are sent. Its letter names the class.
    pub fn forms(self, class: char) -> impl Iterator<Item = Form> {
        let forms = [('K', Form::ByKey), ('E', Form::ByEvent)].into_iter();
        forms.filter(move |&(letter, _)| self.has(class) && self.has(letter)).map(|(_, form)| form)
    }
}

impl FromStr for Events {
    type Err = &'static str;

    fn from_str(letters: &str) -> Result<Events, Self::Err> {
        let bits = |letter| if letter == 'A' { Some(ALL) } else { Some(1 << LETTERS.find(letter)?) };
        let all = letters.chars().try_fold(0, |all, letter| Some(all | bits(letter)?));
        all.map(Events).ok_or("Invalid event class character. Use 'Ag$lshzxeKEtmdn'.")
    }
}

impl fmt::Display for Events {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (all, rest) = if self.0 & ALL == ALL { ("A", Events(self.0 & !ALL)) } else { ("", *self) };
        write!(formatter, "{all}{}", String::from_iter(LETTERS.chars().filter(|&letter| rest.has(letter))))
    }
}

/// What an event's channel is named after. The message is the other of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Form {
    ByKey,
    ByEvent,
}

impl Form {
    pub fn message(self, event: &str, key: &Bytes) -> Message {
        let (database, name) = Database::of(key).unwrap_or((Database::FIRST, key));
        let (kind, subject, payload) = match self {
            Form::ByKey => (KEYSPACE, name, Bytes::copy_from_slice(event.as_bytes())),
            Form::ByEvent => (KEYEVENT, event.as_bytes(), key.slice_ref(name)),
        };
        let number = &mut itoa::Buffer::new();
        let channel =
            [kind.as_bytes(), number.format(database.number()).as_bytes(), b"__:", subject].concat();
        Message { channel: channel.into(), payload, is_event: true, ..Message::default() }
    }

    /// The key of an event, and its form.
    pub fn of(message: &Message) -> (Bytes, Form) {
        let by_event = || split(KEYEVENT, &message.channel).unwrap_or_default().0.key(&message.payload);
        key_of(&message.channel).map_or_else(|| (by_event(), Form::ByEvent), |key| (key, Form::ByKey))
    }
}

/// The key that a channel is named after.
pub fn key_of(channel: &[u8]) -> Option<Bytes> {
    split(KEYSPACE, channel).map(|(database, name)| database.key(name))
}

/// Whether a subscription may get any event. A pattern is judged by what stands before its first special byte.
pub fn may_come_on(kind: Kind, name: &[u8]) -> bool {
    let special = name.iter().position(|byte| kind == Kind::Pattern && b"*?[\\".contains(byte));
    let fits =
        |start: &[u8]| name.starts_with(start) || special.is_some_and(|at| start.starts_with(&name[..at]));
    fits(KEYSPACE.as_bytes()) || fits(KEYEVENT.as_bytes())
}

/// The channels on which the expiry of any key is told.
pub fn channels_of_lapses() -> impl Iterator<Item = String> {
    (0..Database::COUNT).map(|number| format!("{KEYEVENT}{number}__:expired"))
}

pub fn is_channel_of_lapses(channel: &[u8]) -> bool {
    split(KEYEVENT, channel).is_some_and(|(_, event)| event == b"expired")
}

/// The database of a channel of this `kind`, and what the channel is named after.
fn split<'a>(kind: &str, channel: &'a [u8]) -> Option<(Database, &'a [u8])> {
    let rest = channel.strip_prefix(kind.as_bytes())?;
    let (number, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'_')?);
    Some((Database::new(parse_integer(number)?)?, rest.strip_prefix(b"__:")?))
}
