//! Labels, nameplates, notches and the map that a box shows. Labels and nameplates are twins, of which the first sound copy counts.

use fabric::wire::Verb;
use layout::{BoxId, Label, Map, Nameplate, Scratch, Series, Shown, Twin};
use protocol::Notch;
use serde::de::DeserializeOwned;

use super::Anatomy;
use crate::machine::{Access, ModelBox};

/// The notch in a copy of a whole disk.
pub fn notch_in_image(image: &[u8], series: Series) -> Option<Notch> {
    series.notch(layout::words(&image[Series::NOTCH_ADDRESS as usize..]).next()?)
}

/// Whether a verb at `address` finds an operator's request waiting there.
pub fn has_request_at(model: &ModelBox, address: u64) -> bool {
    address == Scratch::of(model.greeting()).request && model.word(address) != 0
}

impl Anatomy<'_> {
    pub(super) fn label_place(self) -> Twin {
        Label::place(self.model.greeting().region_bytes)
    }

    fn read_twin<T: DeserializeOwned>(self, place: Twin) -> Option<T> {
        let read = |address| self.model.peek(address, place.room_bytes as usize, layout::unseal);
        place.addresses.into_iter().find_map(read)
    }

    /// The sealed value that an access completes. A box may tear a write, and then only one of its pieces does.
    fn completed_by<T: DeserializeOwned>(self, access: &Access) -> Option<T> {
        let Verb::Write { address: start, bytes: whole, .. } = access.whole else { return None };
        let Verb::Write { address, bytes: piece, .. } = access.verb else { return None };
        let mut bytes = self.model.peek(start, whole.len(), <[u8]>::to_vec);
        let was_complete = bytes == whole;
        bytes[(address - start) as usize..][..piece.len()].copy_from_slice(piece);
        layout::unseal(whole).filter(|_| bytes == whole && !was_complete)
    }

    pub fn label(self) -> Option<Label> {
        self.read_twin(self.label_place())
    }

    /// Each sound copy. An election takes the newer one, though its write may never have ended.
    pub fn label_copies(self) -> impl Iterator<Item = Label> {
        let Twin { addresses, room_bytes } = self.label_place();
        addresses
            .map(|start| self.model.peek(start, room_bytes as usize, layout::unseal))
            .into_iter()
            .flatten()
    }

    /// Whether a fault has damaged the first copy. The second then counts, though its write may never have ended.
    pub fn label_has_fallen_back(self) -> bool {
        let [first, second] = self.label_place().addresses;
        self.model.is_damaged(first..second)
    }

    /// Whether a write of a label or a nameplate goes over a sound copy while the other is torn. Ask before any piece of it
    /// has landed: together with what a torn write has left, some pieces may make this very copy whole.
    pub fn overwrites_only_sound_copy(self, access: &Access) -> bool {
        fn is_only_copy<T: DeserializeOwned>(model: &ModelBox, place: Twin, address: u64) -> bool {
            let is_sound =
                |start| model.peek(start, place.room_bytes as usize, layout::unseal::<T>).is_some();
            let was_harmed = |start| model.was_harmed_in(start..start + place.room_bytes);
            place.addresses.contains(&address)
                && !place.addresses.into_iter().any(was_harmed)
                && place.addresses.iter().all(|&it| is_sound(it) == (it == address))
        }
        let Verb::Write { address, bytes, .. } = access.whole else { return false };
        let erases = bytes.iter().all(|&byte| byte == 0);
        let changes_nothing = self.model.peek(address, bytes.len(), |held| held == bytes);
        !erases
            && !changes_nothing
            && (is_only_copy::<Label>(self.model, self.label_place(), address)
                || is_only_copy::<Nameplate>(self.model, Nameplate::PLACE, address))
    }

    pub fn label_written_by(self, access: &Access) -> Option<Label> {
        self.completed_by(access)
    }

    pub fn nameplate(self) -> Option<Nameplate> {
        self.read_twin(Nameplate::PLACE)
    }

    pub fn nameplate_was_harmed(self) -> bool {
        let Twin { addresses, room_bytes } = Nameplate::PLACE;
        addresses.into_iter().any(|start| self.model.was_harmed_in(start..start + room_bytes))
    }

    /// The box's own notch.
    pub fn notch(self, series: Series) -> Option<Notch> {
        series.notch(self.model.word(Series::NOTCH_ADDRESS))
    }

    /// The lowest that a power loss could leave of it.
    pub fn durable_notch(self, series: Series) -> Option<Notch> {
        notch_in_image(&self.model.medium.borrow().durable(0..Series::NOTCH_ADDRESS as usize + 8), series)
    }

    /// The lowest that a power loss could leave of this box's note of another's notch. `keeper` is its own id.
    pub fn durable_note(self, keeper: BoxId, series: Series) -> Option<Notch> {
        let address = series.note_address() as usize;
        series.note(keeper, layout::words(&self.model.medium.borrow().durable(address..address + 8)).next()?)
    }

    pub fn shown(self) -> Shown {
        Shown::from_word(self.model.word(Scratch::of(self.model.greeting()).shown))
    }

    /// The version of the map that this box shows, or 0.
    pub fn shown_version(self) -> u64 {
        self.shown().version.0
    }

    pub fn shown_map(self) -> Option<Map> {
        self.map_shown_by(Some(self.shown()).filter(|shown| shown.is_open())?)
    }

    fn map_shown_by(self, shown: Shown) -> Option<Map> {
        let scratch = Scratch::of(self.model.greeting());
        self.model.peek(scratch.map(shown.copy), scratch.map_room_bytes as usize, layout::unseal)
    }

    /// The map that a write puts where servers can find it, before it is shown.
    pub fn map_staged_by(self, access: &Access) -> Option<Map> {
        self.completed_by(access)
    }

    /// The map that a write of the box's `Shown` word shows, if the verb is such a write.
    pub fn newly_shown(self, verb: Verb) -> Result<Option<Map>, String> {
        let Verb::Write { bytes, .. } = verb else { return Ok(None) };
        let shown = Shown::from_word(layout::words(bytes).next().unwrap_or(0));
        // A box is shut only to be let in anew.
        if !shown.is_open() {
            return Ok(None);
        }
        if shown.version < self.shown().version {
            return Err("shows an older map than before".into());
        }
        let map = self.map_shown_by(shown).filter(|map| map.version == shown.version);
        map.map(Some).ok_or("shows a torn map".into())
    }
}
