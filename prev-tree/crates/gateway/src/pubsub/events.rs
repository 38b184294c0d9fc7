//! Keyspace events: the setting that asks for them, and the channels on which they come.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::pubsub::message::Message;

/// In the order in which Redis prints them. `A` stands for the first ten.
const LETTERS: &str = "g$lshzxetdnKEm";
const ALL: u16 = (1 << 10) - 1;
const KEYSPACE: &[u8] = b"__keyspace@0__:";
const KEYEVENT: &[u8] = b"__keyevent@0__:";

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
        let (channel, payload) = match self {
            Form::ByKey => ([KEYSPACE, key].concat(), Bytes::copy_from_slice(event.as_bytes())),
            Form::ByEvent => ([KEYEVENT, event.as_bytes()].concat(), key.clone()),
        };
        Message { channel: channel.into(), payload, is_event: true, ..Message::default() }
    }

    /// The key of an event, and its form.
    pub fn of(message: &Message) -> (Bytes, Form) {
        key_of(&message.channel)
            .map_or_else(|| (message.payload.clone(), Form::ByEvent), |key| (key, Form::ByKey))
    }
}

/// The key that a channel is named after.
pub fn key_of(channel: &[u8]) -> Option<Bytes> {
    channel.strip_prefix(KEYSPACE).map(Bytes::copy_from_slice)
}
