//! One user: its passwords and its selectors, and the rules that spell them.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use subtle::{Choice, ConstantTimeEq};

use super::selector::{Deed, Denial, Selector};
use crate::resp::reply::{Reply, quoted};

pub const DEFAULT: &[u8] = b"default";

const BAD_HASH: &str =
    "The password hash must be exactly 64 characters and contain only lowercase hexadecimal characters";
/// With these, a check of one command stays within about a millisecond, and a change within some.
const RULES_MAX: usize = 2048;

type Hash = [u8; 32];

#[derive(Clone)]
pub struct User {
    pub name: Bytes,
    /// Tells it from an earlier user of the same name.
    pub birth: u64,
    is_on: bool,
    takes_any_password: bool,
    /// It changes nothing, for RESTORE checks every payload.
    skips_sanitizing: bool,
    hashes: Vec<Hash>,
    pub root: Selector,
    pub selectors: Vec<Selector>,
}

fn hash(password: &[u8]) -> Hash {
    digest(&SHA256, password).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn parse_hash(text: &[u8]) -> Result<Hash, &'static str> {
    let is_lowercase = !text.iter().any(u8::is_ascii_uppercase);
    hex::decode(text).ok().filter(|_| is_lowercase).and_then(|bytes| bytes.try_into().ok()).ok_or(BAD_HASH)
}

impl User {
    /// One that can do nothing.
    pub fn new(name: Bytes, birth: u64) -> User {
        let (hashes, root, selectors) = Default::default();
        User {
            name,
            birth,
            is_on: false,
            takes_any_password: false,
            skips_sanitizing: false,
            hashes,
            root,
            selectors,
        }
    }

    /// The user `default`.
    pub fn all_powerful(passwords: &[&str]) -> User {
        User {
            is_on: true,
            takes_any_password: passwords.is_empty(),
            hashes: passwords.iter().map(|password| hash(password.as_bytes())).collect(),
            root: Selector::ALL,
            ..User::new(DEFAULT.into(), 0)
        }
    }

    /// Whether the two have the same rules on commands, keys and databases.
    pub fn uses_keys_as(&self, other: &User) -> bool {
        let rules = |it: &Selector| (it.command_rules(), it.key_rules(), it.database_rule());
        self.all_selectors().map(rules).eq(other.all_selectors().map(rules))
    }

    pub fn may_hear(&self, name: &[u8], is_pattern: bool) -> bool {
        self.all_selectors().any(|selector| selector.has_channel(name, is_pattern))
    }

    /// Applies the rules of ACL SETUSER. A selector in parentheses may span several.
    pub fn changed(mut self, rules: &[impl AsRef<[u8]>]) -> Result<User, Reply> {
        let mut rules = rules.iter().map(AsRef::as_ref);
        while let Some(first) = rules.next() {
            let mut rule = first.to_vec();
            while rule.starts_with(b"(") && !rule.ends_with(b")") {
                let unmatched =
                    || format!("ERR Unmatched parenthesis in acl selector starting at '{}'.", quoted(first));
                rule.push(b' ');
                rule.extend(rules.next().ok_or_else(|| Reply::error(unmatched()))?);
            }
            let bad =
                |why| Reply::error(format!("ERR Error in ACL SETUSER modifier '{}': {why}", quoted(&rule)));
            self.apply(&rule).map_err(bad)?;
        }
        Ok(self)
    }

    fn apply(&mut self, rule: &[u8]) -> Result<(), &'static str> {
        match (&crate::resp::words::lowercase(rule)[..], rule) {
            (_, b"") => {}
            (b"on", _) => self.is_on = true,
            (b"off", _) => self.is_on = false,
            (b"sanitize-payload", _) => self.skips_sanitizing = false,
            (b"skip-sanitize-payload", _) => self.skips_sanitizing = true,
            (b"nopass", _) => (self.takes_any_password, self.hashes) = (true, Vec::new()),
            (b"resetpass", _) => (self.takes_any_password, self.hashes) = (false, Vec::new()),
            (b"clearselectors", _) => self.selectors.clear(),
            (b"reset", _) => *self = User::new(self.name.clone(), self.birth),
            (_, [b'>', password @ ..]) => self.add_password(hash(password)),
            (_, [b'#', text @ ..]) => self.add_password(parse_hash(text)?),
            (_, [b'<', password @ ..]) => self.remove_password(hash(password))?,
            (_, [b'!', text @ ..]) => self.remove_password(parse_hash(text)?)?,
            (_, [b'(', inner @ .., b')']) => {
                let rules =
                    Vec::from_iter(inner.split(u8::is_ascii_whitespace).filter(|rule| !rule.is_empty()));
                if rules.len() > RULES_MAX {
                    return Err("A user may have at most 2048 rules");
                } else if rules.iter().any(|rule| rule.ends_with(b")")) {
                    // Once written as words, the selector would seem to end there.
                    return Err("A pattern in a selector cannot end with a parenthesis; write it as [)]");
                }
                let mut selector = Selector::default();
                rules.into_iter().try_for_each(|rule| selector.apply(rule))?;
                self.selectors.push(selector);
            }
            _ => self.root.apply(rule)?,
        }
        Ok(())
    }

    fn add_password(&mut self, hash: Hash) {
        self.takes_any_password = false;
        if !self.hashes.contains(&hash) {
            self.hashes.push(hash);
        }
    }

    fn remove_password(&mut self, hash: Hash) -> Result<(), &'static str> {
        let place = self.hashes.iter().position(|it| *it == hash);
        self.hashes
            .remove(place.ok_or("The password you are trying to remove from the user does not exist")?);
        Ok(())
    }

    pub fn accepts(&self, password: &[u8]) -> bool {
        let offered = hash(password);
        let is_known = self.hashes.iter().fold(Choice::from(0), |any, hash| any | hash.ct_eq(&offered));
        self.is_on && (self.takes_any_password || is_known.into())
    }

    pub fn all_selectors(&self) -> impl Iterator<Item = &Selector> {
        [&self.root].into_iter().chain(&self.selectors)
    }

    pub fn check(&self, deed: &Deed) -> Result<(), Denial> {
        let Err(mut furthest) = self.root.check(deed) else { return Ok(()) };
        for selector in &self.selectors {
            let Err(denial) = selector.check(deed) else { return Ok(()) };
            if denial.reason > furthest.reason {
                furthest = denial;
            }
        }
        Err(furthest)
    }

    pub fn flags(&self) -> impl Iterator<Item = &'static str> {
        let sanitizing = if self.skips_sanitizing { "skip-sanitize-payload" } else { "sanitize-payload" };
        let flags =
            [Some(if self.is_on { "on" } else { "off" }), self.takes_any_password.then_some("nopass")];
        flags.into_iter().flatten().chain([sanitizing])
    }

    pub fn hashes(&self) -> impl Iterator<Item = String> {
        self.hashes.iter().map(hex::encode)
    }

    /// The rules that make it of a new user, with a space between them.
    pub fn rules(&self) -> Vec<u8> {
        let mut rules = Vec::from_iter(self.flags().map(Vec::from));
        rules.extend(self.hashes().map(|hash| format!("#{hash}").into()));
        rules.extend(self.root.rules());
        rules.extend(self.selectors.iter().map(|it| [b"(", &it.rules().join(&b' ')[..], b")"].concat()));
        rules.join(&b' ')
    }

    /// All of it, as it is stored: its name, its birth and its rules.
    pub fn to_line(&self) -> Result<Bytes, Reply> {
        let line = [&self.name[..], format!(" {:016x} ", self.birth).as_bytes(), &self.rules()].concat();
        if line.split(|&byte| byte == b' ').count() > RULES_MAX {
            return Err(Reply::fixed_error("ERR a user may have at most 2048 rules"));
        }
        Ok(line.into())
    }

    pub fn from_line(line: &[u8]) -> Option<User> {
        let [name, birth, rules @ ..] = &Vec::from_iter(line.split(|&byte| byte == b' '))[..] else {
            return None;
        };
        let birth = u64::from_str_radix(str::from_utf8(birth).ok()?, 16).ok()?;
        User::new(Bytes::copy_from_slice(name), birth).changed(rules).ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const RULES: &str = "on off nopass resetpass reset >a >b <a ~* ~a* ~a) %R~* %W~* %R~a* %W~a* %R % ~ allkeys resetkeys \
        &* &a &a) resetchannels +@all -@all +@read -@dangerous +get -get +config -config|get +config|get +select|1 +select|) \
        -select db=1,2 alldbs resetdbs (~a (+get (&a) () ) +set) ~b) %W~*) +select|a)) clearselectors";

    proptest! {
        /// A user is stored as its rules, so those must neither fail nor say anything else when they are read.
        #[test]
        fn a_user_is_read_as_it_was_written(changes in prop::collection::vec(
            prop::collection::vec(select(Vec::from_iter(RULES.split(' '))), 1..5), 1..20,
        )) {
            let mut user = User::new("carts".into(), 7);
            for rules in changes {
                user = user.clone().changed(&rules).unwrap_or(user);
                let line = user.to_line().unwrap();
                prop_assert_eq!(User::from_line(&line).map(|read| read.to_line().unwrap()), Some(line));
            }
        }
    }
}
