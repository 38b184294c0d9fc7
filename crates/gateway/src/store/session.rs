//! Who a connection's client is, and what it has asked to be remembered.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use client::Database;

use crate::cluster::KnownMap;
use crate::pubsub::mesh::{Mailbox, Subscription};
use crate::pubsub::message::Kind;
use crate::resp::reply::{Answer, Protocol};
use crate::resp::switches::Switches;
use crate::setting::Hold;
use crate::shared::Shared;
use crate::stats::activity::{Client, Registration};
use crate::store::Store;
use crate::tracker::{Stale, Trail};
use crate::users::{DEFAULT, Login, User};

/// What CLIENT REPLY has asked for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Muting {
    #[default]
    Nothing,
    /// So many replies are left out.
    Next(u8),
    All,
}

impl Muting {
    /// Whether the next reply is left out.
    #[inline]
    pub fn takes_reply(&mut self) -> bool {
        let before = *self;
        if let Muting::Next(count) = before {
            *self = if count > 1 { Muting::Next(count - 1) } else { Muting::Nothing };
        }
        before != Muting::Nothing
    }
}

/// What CLIENT TRACKING has asked for.
#[derive(Default)]
pub struct Tracking {
    pub stale: Arc<Stale>,
    /// What CLIENT CACHING may ask for: yes under OPTIN, and no under OPTOUT.
    pub asks_for: Option<bool>,
    /// What it has asked for, until the command that it speaks of has come.
    pub wish: Cell<Option<bool>>,
    /// Of the commands that have run or may run in this turn, each with the place of its reply among those to come.
    pub trails: Vec<(usize, Arc<Trail>)>,
}

pub struct Session {
    pub store: Store,
    registration: Registration,
    pub protocol: Protocol,
    /// False until the command that the lobby checked has run, and after a RESET.
    pub authenticated: bool,
    /// Its next password is the one that the lobby has checked.
    pub is_from_lobby: bool,
    /// Present unless its user is `default`.
    pub login: Option<Login>,
    database: Database,
    /// What the gateway has refused, and no command has set since.
    pub refused_switches: Switches,
    /// Present once it has used a function.
    pub functions: Option<Hold>,
    pub tracking: Option<Box<Tracking>>,
    pub quitting: bool,
    pub muting: Muting,
    pub known_map: KnownMap,
    /// Present while it has subscribed to something.
    pub subscription: Option<Box<Subscription>>,
    /// The running command has changed that, and other gateways may not know yet.
    pub has_unconfirmed_subscriptions: bool,
    /// Its reply holds messages that wait for the glance with this number.
    pub glance_owed: Option<u64>,
}

impl Session {
    pub fn new(store: Store, registration: Registration) -> Session {
        let cluster = store.worker.shared.cluster.as_ref();
        Session {
            known_map: cluster
                .map(|cluster| cluster.map_known_at(&registration.client.address))
                .unwrap_or_default(),
            authenticated: store.worker.shared.users.passwords.is_none(),
            is_from_lobby: store.worker.shared.users.passwords.is_some(),
            login: None,
            database: Database::FIRST,
            refused_switches: Switches::default(),
            functions: None,
            tracking: None,
            store,
            registration,
            protocol: Protocol::default(),
            quitting: false,
            muting: Muting::Nothing,
            subscription: None,
            has_unconfirmed_subscriptions: false,
            glance_owed: None,
        }
    }

    pub fn client(&self) -> &Client {
        &self.registration.client
    }

    pub fn shared_client(&self) -> Arc<Client> {
        self.registration.client.clone()
    }

    /// Whether its commands run as they come: it has all rights, its keys are those of database 0, and none is tracked.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.login.is_none()
            && self.database == Database::FIRST
            && self.refused_switches.is_empty()
            && self.tracking.is_none()
    }

    pub fn is_in_cluster(&self) -> bool {
        self.shared().cluster.is_some()
    }

    pub fn database(&self) -> Database {
        self.database
    }

    pub fn select(&mut self, database: Database) {
        self.database = database;
        self.client().database.store(database.number(), Relaxed);
    }

    /// The gateway has refused commands that Redis would have carried out. A SELECT among them takes the place of any earlier one.
    pub fn note_refused(&mut self, switches: Switches) {
        self.refused_switches = self.refused_switches.then(switches).leaving(self.database, self.protocol);
    }

    /// Comes after any command that may have switched something.
    pub fn note_answer(&mut self, words: &[Bytes], answer: &Answer) {
        match answer {
            Ok(_) => self.refused_switches = self.refused_switches.without(Switches::of(words)),
            Err(error) if error.cause().is_some() => self.note_refused(Switches::of(words)),
            Err(_) => {}
        }
    }

    pub fn log_in(&mut self, login: Option<Login>) {
        self.client().set_user(login.as_ref().map_or(DEFAULT.into(), |login| login.user.name.clone()));
        let before = std::mem::replace(&mut self.login, login);
        self.authenticated = true;
        self.review_tracking(before.as_ref().map(|login| &*login.user));
    }

    /// Comes when its user was another `before`, where `None` is `default`. A client may not learn when a key changes that it
    /// may no longer read, nor keep a stale copy of it. So it is told of all its keys now.
    fn review_tracking(&self, before: Option<&User>) {
        if let (Some(tracking), Some(login)) = (&self.tracking, &self.login)
            && !before.is_some_and(|before| before.uses_keys_as(&login.user))
        {
            self.shared().tracker.dismiss(&tracking.stale);
        }
    }

    /// Whether no change of its rights can have been answered that this gateway lacks.
    #[inline]
    pub fn are_rights_fresh(&self) -> bool {
        self.login.is_none() || self.shared().users.roll.is_fresh(&*self.store.worker.host)
    }

    #[inline]
    pub fn have_rights_changed(&self) -> bool {
        self.login.as_ref().is_some_and(|login| self.shared().users.has_news_for(login))
    }

    /// Takes its user's rights from the gateway's copy. As in Redis, it is killed if that user is gone, or may no longer
    /// hear one of its channels. A new login counts as a change. Returns whether they may have changed.
    pub fn follow_rights(&mut self) -> bool {
        let users = &self.store.worker.shared.users;
        let Some(login) = self.login.as_mut().filter(|login| users.has_news_for(login)) else { return false };
        let before = login.user.clone();
        let is_there = users.update(login);
        let may_hear = |kind| {
            let mut names = self.subscription.iter().flat_map(|it| it.names(kind));
            names.all(|name| login.user.may_hear(name, kind == Kind::Pattern))
        };
        if !is_there || !Kind::ALL.into_iter().all(may_hear) {
            self.subscription = None;
            self.client().kill();
        }
        self.review_tracking(Some(&before));
        true
    }

    pub fn shared(&self) -> &Shared {
        &self.store.worker.shared
    }

    #[inline]
    pub fn mailbox(&self) -> Option<&Arc<Mailbox>> {
        self.subscription.as_ref().map(|subscription| &subscription.mailbox)
    }

    /// Whether it has subscribed in RESP2, and so may do little else.
    #[inline]
    pub fn is_subscriber(&self) -> bool {
        self.subscription.is_some() && self.protocol == Protocol::Resp2
    }

    pub fn reset(&mut self) {
        self.log_in(None);
        self.select(Database::FIRST);
        self.authenticated = self.shared().users.passwords.is_none();
        self.client().set_name(Bytes::new());
        (self.protocol, self.refused_switches) = Default::default();
        (self.subscription, self.tracking, self.muting) = (None, None, Muting::Nothing);
    }
}
