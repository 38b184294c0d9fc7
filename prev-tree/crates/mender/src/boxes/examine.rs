//! The [check](protocol::witness) of a disk that an election, a reconnection or an operator's command has just found.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, Host, Link};
use layout::{BoxId, Map};
use protocol::witness::Pass;
use protocol::{Notch, Verdict};
use replica::notch::{self, Passed, Patience, Witness};

use crate::boxes::session::{Examined, Identity};

/// `found` is what the box at `link` has said of itself. The links of all were made before this is called.
pub async fn examine(
    host: &(dyn Host + 'static),
    map: &Map,
    (box_id, link): (BoxId, &Link),
    found: &Identity,
    witnesses: &[Witness<'_>],
    patience: Duration,
) -> Result<Examined, Broken> {
    let member = map.member(box_id).expect("it is a member");
    let on_somebodys_word = Verdict::Passed(Pass::at(Notch::default()));
    let verdict = match &found.nameplate {
        _ if found.is_abandoned() => Verdict::NoNotch,
        Some(nameplate) if nameplate.series < member.formatted => Verdict::Failed,
        None if found.label.is_err() && found.is_trusted(member) => Verdict::NoNotch,
        _ if found.is_trusted(member) => on_somebodys_word,
        _ if found.is_disowned_by(map) => Verdict::Failed,
        // Its series began in a map that `recover-map` has given up.
        Some(_) if found.is_ahead_of(member) => Verdict::Unknown,
        None if member.witnesses.is_new() => Verdict::NoNotch,
        Some(_) if member.is_vouched_for() => on_somebodys_word,
        Some(_) if member.witnesses.is_new() => Verdict::Unknown,
        _ => {
            let listed =
                Vec::from_iter(witnesses.iter().copied().filter(|it| member.witnesses.all().contains(it.0)));
            let patience = Patience { for_enough: patience, for_the_rest: patience / 8 };
            let reading = notch::check(host, map, (box_id, link), &listed, patience).await?;
            let verdict = reading.verdict();
            let passed = verdict.pass().map(|pass| Rc::new(Passed::new(reading.series, pass, reading.notes)));
            return Ok(Examined { verdict, passed });
        }
    };
    Ok(Examined { verdict, passed: None })
}
