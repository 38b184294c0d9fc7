//! A pool of six boxes, in which the first gateway loses the boxes of some keys and keeps those of others.

use std::collections::BTreeSet;

use super::backlogs::play_with;
use super::{Client, Scene};
use crate::anatomy::MapFacts;
use crate::recipe::{Recipe, ms};

pub(super) fn play(script: impl AsyncFnOnce(Scene, Client) -> Result<(), String> + Copy + 'static) {
    let adjust = |recipe: &mut Recipe| {
        crate::scenarios::make_roomy(recipe, 6, 8);
        (recipe.spares, recipe.client.timeout) = (0, ms(2000));
    };
    play_with(adjust, script);
}

impl Scene {
    fn boxes_of(&self, key: &str) -> BTreeSet<String> {
        let map = self.pool.map().expect("a box shows the map");
        map.replicas(map.locate(key.as_bytes()).0.partition).map(|it| it.address.to_string()).collect()
    }

    /// One that shares at most one box with the key `near`.
    pub(super) fn far_key(&self) -> String {
        let mut keys = (0..1000).map(|number| format!("far{number}"));
        keys.find(|key| (&self.boxes_of(key) & &self.boxes_of("near")).len() < 2).expect("some key is far")
    }

    /// From now on the first gateway reaches only the boxes of `near`, and so of all keys with that tag.
    pub(super) fn cut_off_far_keys(&self) {
        let (network, gateway) = (&self.pool.network, self.threads.borrow()[0].process.clone());
        for model in network.boxes.iter().filter(|model| !self.boxes_of("near").contains(&model.address)) {
            network.cut(Some(gateway.clone()), Some(model.process()), self.pool.world.now() + ms(600_000));
        }
    }
}

impl Client {
    /// The first word of each reply to some commands, which are separated by commas.
    pub(super) async fn first_words(&mut self, commands: &str) -> String {
        let replies = self.pipeline(&Vec::from_iter(commands.split(", ").map(String::from))).await;
        Vec::from_iter(replies.iter().filter_map(|reply| reply.split(' ').next())).join(" ")
    }
}
