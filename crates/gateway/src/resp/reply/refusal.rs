//! What the gateway answers where Redis would have carried the command out.
//!
//! The gateway acts on such an error: it runs the command again, closes the connection, or words it for a library. A script
//! can return any text, so that goes by the error's [`Cause`], which becomes a word only when it is printed.

use std::borrow::Cow;

use client::Error;
use serde::{Deserialize, Serialize};

use super::Reply;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Nothing was changed, and another try may succeed.
    Unavailable,
    /// The same, at a gateway that a client of a cluster should leave.
    ClusterDown,
    /// The command may have been applied, and must not be run again.
    Unknown,
    Full,
    Corrupt,
    /// One that Redis lacks.
    Limit,
    /// An EXEC has been denied, and that has ended its transaction.
    ExecDenied,
}

impl Cause {
    /// With which its error begins.
    pub fn word(self) -> &'static str {
        match self {
            Cause::Unavailable => "UNAVAILABLE",
            Cause::ClusterDown => "CLUSTERDOWN",
            Cause::Unknown => "UNKNOWN",
            Cause::Full => "OOM",
            Cause::Corrupt => "CORRUPT",
            Cause::Limit => "ERR",
            Cause::ExecDenied => "EXECABORT",
        }
    }
}

impl Reply {
    pub const TOO_LARGE: Reply = Reply::limit("reply exceeds 64 MiB; ask for less at a time");
    pub const NO_MEMORY: Reply = Reply::unavailable(
        "this connection holds more memory than the gateway can spare; nothing was changed, try again",
    );
    pub const NOT_CONNECTED: Reply =
        Reply::unavailable("this gateway has not reached the pool yet; nothing was changed, try again");
    /// Short, for a stop may have to deliver millions of these.
    pub const STOPPING: Reply = Reply::unavailable("gateway stopping; try another");
    pub const DROPPED: Reply =
        Reply::unknown("the command has run, but the gateway had no memory to keep its reply");

    pub const fn refused(cause: Cause, text: &'static str) -> Reply {
        Reply::Refused(cause, Cow::Borrowed(text))
    }

    pub const fn unavailable(text: &'static str) -> Reply {
        Reply::refused(Cause::Unavailable, text)
    }

    pub const fn unknown(text: &'static str) -> Reply {
        Reply::refused(Cause::Unknown, text)
    }

    pub const fn limit(text: &'static str) -> Reply {
        Reply::refused(Cause::Limit, text)
    }

    /// Of what one command may do to a value.
    pub fn beyond_limit(limit: impl std::fmt::Display) -> Reply {
        Reply::Refused(Cause::Limit, format!("beyond a limit: {limit}").into())
    }

    #[inline]
    pub fn cause(&self) -> Option<Cause> {
        if let Reply::Refused(cause, _) = self { Some(*cause) } else { None }
    }

    #[inline]
    pub fn is_error(&self) -> bool {
        matches!(self, Reply::Error(_) | Reply::Refused(..))
    }

    /// What a client reads, if this is an error.
    pub fn error_text(&self) -> Option<Cow<'_, str>> {
        if let Reply::Refused(cause, text) = self {
            return Some(format!("{} {text}", cause.word()).into());
        }
        if let Reply::Error(text) = self { Some(Cow::Borrowed(text)) } else { None }
    }

    pub fn is_unavailable(&self) -> bool {
        self.cause() == Some(Cause::Unavailable)
    }

    pub fn is_unknown(&self) -> bool {
        self.cause() == Some(Cause::Unknown)
    }

    pub fn is_unavailable_or_unknown(&self) -> bool {
        self.is_unavailable() || self.is_unknown()
    }

    /// The error of a write in several parts. Its own cause would claim that none was applied.
    pub fn partly_applied(self) -> Reply {
        let Some(error) = self.error_text() else { return self };
        Reply::Refused(
            Cause::Unknown,
            format!("some keys may have been changed, but one part failed: {error}").into(),
        )
    }

    /// The same refusal, under the word that Redis Cluster has for it.
    pub fn as_cluster_down(&self) -> Reply {
        let Reply::Refused(Cause::Unavailable, text) = self else { return self.clone() };
        Reply::Refused(Cause::ClusterDown, text.clone())
    }

    /// The same refusal, behind the word with which Redis says that it is starting.
    pub fn as_loading(&self) -> Reply {
        self.error_text().map_or_else(|| self.clone(), |text| Reply::error(format!("LOADING {text}")))
    }

    /// What an EXEC answers that is itself denied with this error.
    pub fn of_exec(self) -> Reply {
        let Some(error) = self.error_text() else { return self };
        let error = error.strip_prefix("ERR ").unwrap_or(&error);
        Reply::Refused(Cause::ExecDenied, format!("Transaction discarded because of: {error}").into())
    }
}

impl From<Error> for Reply {
    fn from(error: Error) -> Reply {
        let cause = match error {
            Error::Unavailable | Error::Busy | Error::Reclaiming | Error::ClocksDisagree => {
                Cause::Unavailable
            }
            Error::Full => Cause::Full,
            Error::Unknown => Cause::Unknown,
            Error::Corrupt => Cause::Corrupt,
            Error::Invalid(_) => Cause::Limit,
        };
        Reply::Refused(cause, error.to_string().replace(['\r', '\n'], " ").into())
    }
}
