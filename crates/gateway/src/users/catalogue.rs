//! The commands and the categories that rules can name.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::resp::words::option_name;

/// A command, or a subcommand such as `config|get`.
pub struct Entry {
    pub name: &'static str,
    categories: u32,
    pub has_subcommands: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Category(usize);

struct Catalogue {
    categories: Vec<&'static str>,
    entries: HashMap<&'static [u8], Entry>,
}

static CATALOGUE: LazyLock<Catalogue> = LazyLock::new(|| {
    let lines = include_str!("categories.txt").lines().filter(|line| !line.starts_with('#'));
    let (mut categories, mut members) = (Vec::new(), BTreeMap::<_, u32>::new());
    for word in lines.flat_map(str::split_whitespace) {
        match word.strip_prefix('@') {
            Some(category) => categories.push(category),
            None => *members.entry(word).or_default() |= 1 << (categories.len() - 1),
        }
    }
    let parents = Vec::from_iter(members.keys().filter_map(|name| Some(name.split_once('|')?.0)));
    let entry = |(name, categories): (&'static str, u32)| {
        (name.as_bytes(), Entry { name, categories, has_subcommands: parents.contains(&name) })
    };
    Catalogue { categories, entries: members.into_iter().map(entry).collect() }
});

/// `name` is in lower case.
pub fn find(name: &[u8]) -> Option<&'static Entry> {
    CATALOGUE.entries.get(name)
}

/// The entry of a gateway's command, or of the subcommand that its first argument names.
pub fn entry_of(command: &str, argument: Option<&[u8]>) -> &'static Entry {
    let entry = find(command.as_bytes()).expect("each command of a gateway is in the catalogue");
    let subcommand = argument.filter(|_| entry.has_subcommands).and_then(|argument| {
        let mut name = SmallVec::<[u8; 48]>::from_slice(command.as_bytes());
        name.push(b'|');
        name.extend_from_slice(&option_name(argument));
        find(&name)
    });
    subcommand.unwrap_or(entry)
}

impl PartialEq for Entry {
    fn eq(&self, other: &Entry) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Entry {
    pub fn is_in(&self, Category(place): Category) -> bool {
        self.categories >> place & 1 == 1
    }

    /// Whether it is `command`, or one of its subcommands.
    pub fn is_within(&self, command: &Entry) -> bool {
        let is_below = || self.name.strip_prefix(command.name).is_some_and(|rest| rest.starts_with('|'));
        self == command || (command.has_subcommands && is_below())
    }
}

impl Category {
    pub fn all() -> impl Iterator<Item = Category> {
        (0..CATALOGUE.categories.len()).map(Category)
    }

    pub fn find(name: &[u8]) -> Option<Category> {
        Category::all().find(|category| name.eq_ignore_ascii_case(category.name().as_bytes()))
    }

    pub fn name(self) -> &'static str {
        CATALOGUE.categories[self.0]
    }

    /// In their order.
    pub fn members(self) -> Vec<&'static str> {
        let members = CATALOGUE.entries.values().filter(|entry| entry.is_in(self));
        let mut names = Vec::from_iter(members.map(|entry| entry.name));
        names.sort_unstable();
        names
    }
}
