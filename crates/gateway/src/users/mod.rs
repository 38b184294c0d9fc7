//! Who may log in, and what each may do: Redis's ACL. `docs/users.md` says what clients may expect of it.
//!
//! The user `default` is the gateway's own. It has the gateway's passwords and all rights, so it needs no check, and no part
//! of the pool. All others are in the [`Roll`], which is a [setting](crate::setting) of the pool.

pub mod catalogue;
mod denials;
mod passwords;
mod patterns;
mod roll;
mod selector;
mod user;

use std::sync::Arc;

pub use self::denials::{Context, Denials};
pub use self::passwords::Passwords;
pub use self::patterns::Use;
pub use self::roll::Roll;
pub use self::selector::{Deed, Denial, Reason, Selector};
pub use self::user::{DEFAULT, User};
use crate::resp::reply::Reply;
use crate::setting::{Hold, Setting};

pub const UNREADABLE: Reply =
    Reply::unavailable("this gateway cannot read the pool's users; nothing was changed, try again");

#[derive(Default)]
pub struct Users {
    /// Those of `default`. Without any, it takes all.
    pub passwords: Option<Passwords>,
    pub roll: Setting<Roll>,
    pub denials: Arc<Denials>,
}

/// A connection's user, unless that is `default`.
pub struct Login {
    pub user: Arc<User>,
    /// Of the roll by which all that its connection holds was last judged. A new login has judged nothing.
    edition: Option<u64>,
    _hold: Hold,
}

impl Users {
    pub fn default_user(&self) -> Arc<User> {
        self.passwords.as_ref().map_or_else(|| User::all_powerful(&[]).into(), Passwords::user)
    }

    /// The roll must be fresh, unless the name is [`DEFAULT`].
    pub fn find(&self, name: &[u8]) -> Option<Arc<User>> {
        if name == DEFAULT { Some(self.default_user()) } else { self.roll.current().find(name) }
    }

    /// `None` if the password is wrong, and no login if the name is [`DEFAULT`].
    pub fn log_in(&self, name: &[u8], password: &[u8]) -> Option<Option<Login>> {
        let user = self.find(name).filter(|user| user.accepts(password))?;
        Some((name != DEFAULT).then(|| Login { user, edition: None, _hold: self.roll.hold() }))
    }

    #[inline]
    pub fn has_news_for(&self, login: &Login) -> bool {
        login.edition != Some(self.roll.edition())
    }

    /// `user` with its present rights. `None` if it has been deleted, even if another has its name now.
    pub fn present(&self, user: &User) -> Option<Arc<User>> {
        self.roll.current().find(&user.name).filter(|it| it.birth == user.birth)
    }

    /// Gives a login its user's present rights. Returns false if that user has been deleted.
    pub fn update(&self, login: &mut Login) -> bool {
        login.edition = Some(self.roll.edition());
        let present = self.present(&login.user);
        let is_there = present.is_some();
        login.user = present.unwrap_or_else(|| User::new(login.user.name.clone(), 0).into());
        is_there
    }
}
