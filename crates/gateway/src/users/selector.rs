//! One set of rights: commands, keys, channels and databases. A command runs if one of its user's selectors permits all of it.

use std::collections::BTreeSet;

use bytes::Bytes;
use client::Database;
use smallvec::SmallVec;

use super::catalogue::{self, Category, Entry};
use super::patterns::{Patterns, Use};
use crate::resp::words::parse_integer;

pub const SYNTAX: &str = "Syntax error";
const UNKNOWN: &str = "Unknown command or category name in ACL";
const AFTER_ALL_KEYS: &str = "Adding a pattern after the * pattern (or the 'allkeys' flag) is not valid and does not have any \
    effect. Try 'resetkeys' to start with an empty list of patterns";
const AFTER_ALL_CHANNELS: &str = "Adding a pattern after the * pattern (or the 'allchannels' flag) is not valid and does not \
    have any effect. Try 'resetchannels' to start with an empty list of channels";

/// All of a command that rules speak of.
pub struct Deed<'a> {
    pub command: &'static Entry,
    pub first_argument: Option<&'a [u8]>,
    /// By their names in their databases.
    pub keys: SmallVec<[(&'a [u8], Use); 2]>,
    pub channels: &'a [Bytes],
    pub channels_are_patterns: bool,
    pub databases: SmallVec<[Database; 16]>,
}

/// Of the denials of several selectors, that which comes last here is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Database,
    Command,
    Key,
    Channel,
    Password,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Denial {
    pub reason: Reason,
    /// The name of the command, key or channel, or the number of the database.
    pub object: Bytes,
}

#[derive(Clone, PartialEq)]
enum Commands {
    Category(Category),
    Named(&'static Entry),
    /// Those with this first argument, in lower case.
    Beginning(&'static Entry, Bytes),
}

impl Commands {
    fn parse(name: &[u8], permits: bool) -> Result<Commands, &'static str> {
        if let Some(category) = name.strip_prefix(b"@") {
            return Category::find(category).map(Commands::Category).ok_or(UNKNOWN);
        } else if let Some(entry) = catalogue::find(name) {
            return Ok(Commands::Named(entry));
        }
        let bar = name.iter().rposition(|&byte| byte == b'|').filter(|_| permits).ok_or(UNKNOWN)?;
        match (catalogue::find(&name[..bar]).ok_or(UNKNOWN)?, &name[bar + 1..]) {
            (entry, _) if entry.name.contains('|') => {
                Err("Allowing first-arg of a subcommand is not supported")
            }
            (_, b"") => Err(SYNTAX),
            (entry, _) if entry.has_subcommands => Err(UNKNOWN),
            (entry, argument) => Ok(Commands::Beginning(entry, Bytes::copy_from_slice(argument))),
        }
    }

    fn include(&self, deed: &Deed) -> bool {
        match self {
            Commands::Category(category) => deed.command.is_in(*category),
            Commands::Named(entry) => deed.command.is_within(entry),
            Commands::Beginning(entry, argument) => {
                deed.command == *entry
                    && deed.first_argument.is_some_and(|it| it.eq_ignore_ascii_case(argument))
            }
        }
    }

    /// Whether a rule on these makes an earlier one on the `other` idle.
    fn cover(&self, other: &Commands) -> bool {
        match (self, other) {
            (Commands::Named(entry), Commands::Named(other) | Commands::Beginning(other, _)) => {
                other.is_within(entry)
            }
            _ => self == other,
        }
    }

    fn name(&self) -> Vec<u8> {
        match self {
            Commands::Category(category) => format!("@{}", category.name()).into(),
            Commands::Named(entry) => entry.name.into(),
            Commands::Beginning(entry, argument) => [entry.name.as_bytes(), b"|", argument].concat(),
        }
    }
}

#[derive(Clone, Default)]
pub struct Selector {
    /// Whether it permits the commands that no rule includes.
    has_all_commands: bool,
    /// The last that includes a command says whether it is permitted.
    commands: Vec<(bool, Commands)>,
    keys: Patterns,
    channels: Patterns,
    /// `None` is all.
    databases: Option<BTreeSet<u32>>,
}

impl Selector {
    pub const ALL: Selector = Selector {
        has_all_commands: true,
        commands: Vec::new(),
        keys: Patterns::ALL,
        channels: Patterns::ALL,
        databases: None,
    };

    /// Applies one rule of ACL SETUSER.
    pub fn apply(&mut self, rule: &[u8]) -> Result<(), &'static str> {
        if rule.iter().any(|&byte| parts_words(byte)) {
            return Err(SYNTAX);
        }
        match &rule.to_ascii_lowercase()[..] {
            b"allkeys" | b"~*" => self.keys = Patterns::ALL,
            b"resetkeys" => self.keys = Patterns::default(),
            b"allchannels" | b"&*" => self.channels = Patterns::ALL,
            b"resetchannels" => self.channels = Patterns::default(),
            b"allcommands" | b"+@all" => (self.has_all_commands, self.commands) = (true, Vec::new()),
            b"nocommands" | b"-@all" => (self.has_all_commands, self.commands) = (false, Vec::new()),
            b"alldbs" => self.databases = None,
            b"resetdbs" => self.databases = Some(BTreeSet::new()),
            [b'd', b'b', b'=', numbers @ ..] => {
                self.databases =
                    Some(numbers.split(|&byte| byte == b',').map(database).collect::<Result<_, _>>()?);
            }
            [b'~' | b'%', ..] if self.keys.has_all => return Err(AFTER_ALL_KEYS),
            [b'~', ..] => self.keys.add(&rule[1..], Use::BOTH)?,
            [b'%', rest @ ..] => {
                let letters = rest.split(|&byte| byte == b'~').next().unwrap_or_default();
                if letters.is_empty() || letters.iter().any(|letter| !b"rw".contains(letter)) {
                    return Err(SYNTAX);
                }
                let permits = Use { reads: letters.contains(&b'r'), writes: letters.contains(&b'w') };
                self.keys.add(rule.get(letters.len() + 2..).unwrap_or_default(), permits)?;
            }
            [b'&', ..] if self.channels.has_all => return Err(AFTER_ALL_CHANNELS),
            [b'&', ..] => self.channels.add(&rule[1..], Use::BOTH)?,
            [sign @ (b'+' | b'-'), name @ ..] => {
                let commands = Commands::parse(name, *sign == b'+')?;
                self.commands.retain(|(_, earlier)| !commands.cover(earlier));
                self.commands.push((*sign == b'+', commands));
            }
            _ => return Err(SYNTAX),
        }
        Ok(())
    }

    pub fn check(&self, deed: &Deed) -> Result<(), Denial> {
        let deny = |reason, object: &[u8]| Err(Denial { reason, object: Bytes::copy_from_slice(object) });
        let has_database =
            |it: &Database| self.databases.as_ref().is_none_or(|own| own.contains(&it.number().into()));
        let last_rule = self.commands.iter().rfind(|(_, commands)| commands.include(deed));
        if let Some(database) = deed.databases.iter().find(|it| !has_database(it)) {
            deny(Reason::Database, database.number().to_string().as_bytes())
        } else if !last_rule.map_or(self.has_all_commands, |&(permits, _)| permits) {
            deny(Reason::Command, deed.command.name.as_bytes())
        } else if let Some((key, _)) = deed.keys.iter().find(|&&(key, wanted)| !self.keys.permit(key, wanted))
        {
            deny(Reason::Key, key)
        } else if let Some(name) =
            deed.channels.iter().find(|it| !self.has_channel(it, deed.channels_are_patterns))
        {
            deny(Reason::Channel, name)
        } else {
            Ok(())
        }
    }

    pub fn has_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        if is_pattern {
            self.channels.permit_pattern(name, Use::BOTH)
        } else {
            self.channels.permit(name, Use::BOTH)
        }
    }

    pub fn reads_any_key(&self) -> bool {
        self.keys.permit_pattern(b"*", Use::READ)
    }

    pub fn command_rules(&self) -> Vec<Vec<u8>> {
        let signed = |permits, name: &[u8]| [if permits { b"+" } else { b"-" }, name].concat();
        let later = self.commands.iter().map(|(permits, commands)| signed(*permits, &commands.name()));
        [signed(self.has_all_commands, b"@all")].into_iter().chain(later).collect()
    }

    pub fn key_rules(&self) -> Vec<Vec<u8>> {
        let sign = |permits| match permits {
            Use::READ => "%R~",
            Use::WRITE => "%W~",
            _ => "~",
        };
        let listed = self.keys.list.iter().map(|it| [sign(it.permits).as_bytes(), &it.text].concat());
        listed.chain(self.keys.has_all.then(|| "~*".into())).collect()
    }

    pub fn channel_rules(&self) -> Vec<Vec<u8>> {
        let listed = self.channels.list.iter().map(|it| [b"&", &it.text[..]].concat());
        listed.chain(self.channels.has_all.then(|| "&*".into())).collect()
    }

    pub fn database_rule(&self) -> String {
        match &self.databases {
            None => "alldbs".into(),
            Some(none) if none.is_empty() => "resetdbs".into(),
            Some(numbers) => format!("db={}", Vec::from_iter(numbers.iter().map(u32::to_string)).join(",")),
        }
    }

    /// The rules that make it of an empty one.
    pub fn rules(&self) -> Vec<Vec<u8>> {
        let reset = Vec::from_iter((!self.channels.has_all).then(|| "resetchannels".into()));
        [
            self.key_rules(),
            reset,
            self.channel_rules(),
            vec![self.database_rule().into()],
            self.command_rules(),
        ]
        .concat()
    }
}

fn database(number: &[u8]) -> Result<u32, &'static str> {
    let number = i32::try_from(parse_integer(number).ok_or(SYNTAX)?).ok();
    number.and_then(|number| number.try_into().ok()).ok_or("The provided database ID is out of range")
}

/// No name and no pattern has such a byte, so a user can be written as one line of words.
pub fn parts_words(byte: u8) -> bool {
    matches!(byte, 0 | b' ' | b'\t'..=b'\r')
}
