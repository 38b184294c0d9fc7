//! The passwords of the user `default`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use fabric::Reloaded;

use super::user::User;

/// A file has one on each line, so that an old and a new one can overlap. It is read again when it changes.
pub struct Passwords(Reloaded<User>);

impl Passwords {
    // Unset, there is no password. See --password-file in args.rs for what one gains, and when to set it.
    pub const VARIABLE: &str = "PPOOL_PASSWORD";

    /// `None` if neither a file nor the variable is given.
    pub fn load(file: Option<&Path>, bytes_max: usize) -> Result<Option<Passwords>> {
        let user = match (file.map(Path::to_owned), std::env::var_os(Passwords::VARIABLE)) {
            (Some(file), _) => Reloaded::new(vec![file.clone()], move || {
                let text = fabric::read_private(&file)
                    .with_context(|| format!("cannot read the password from {}", file.display()))?;
                user_with(fabric::password_in(&text).lines().filter(|line| !line.is_empty()), bytes_max)
            })?,
            (None, Some(text)) => {
                let text =
                    text.into_string().map_err(|_| anyhow!("{} must be UTF-8", Passwords::VARIABLE))?;
                Reloaded::new(Vec::new(), move || user_with([fabric::password_in(&text)], bytes_max))?
            }
            (None, None) => return Ok(None),
        };
        Ok(Some(Passwords(user)))
    }

    pub(super) fn user(&self) -> Arc<User> {
        self.0.current()
    }
}

fn user_with<'a>(passwords: impl IntoIterator<Item = &'a str>, bytes_max: usize) -> Result<User> {
    let passwords = Vec::from_iter(passwords);
    ensure!(
        passwords.first().is_some_and(|first| !first.is_empty()),
        "the password is empty; make one with `openssl rand -hex 32`"
    );
    ensure!(
        passwords.iter().all(|it| it.len() <= bytes_max),
        "a password may have at most {bytes_max} bytes"
    );
    Ok(User::all_powerful(&passwords))
}
