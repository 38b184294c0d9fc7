//! More clients than a gateway's thread can serve. Work takes no time in the simulator, so here the thread is paused for
//! each slot that it reads.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::Verb;
use futures::future::join_all;
use tokio::io::AsyncWriteExt;

use super::backlogs::{SOCKET_BYTES, play_on_seeds, play_with};
use super::{Client, Scene};
use crate::machine::{Access, Observer, Process, Weather};
use crate::recipe::{Recipe, ms};

const READ_COST: Duration = Duration::from_micros(40);
const DEPTH: usize = 4;

/// Adds up the work of one process.
struct Work(Rc<Process>, Cell<Duration>);

impl Observer for Work {
    fn before(&self, access: &Access) -> bool {
        if Rc::ptr_eq(access.sender, &self.0) && matches!(access.verb, Verb::Read { .. }) {
            self.1.update(|owed| owed + READ_COST);
        }
        false
    }
}

fn for_many_calls(recipe: &mut Recipe) {
    crate::scenarios::make_roomy(recipe, 3, 1);
    (recipe.geometry.buckets_per_partition, recipe.region_bytes) = (8192, 2 << 20);
    recipe.client.calls_max = client::Config::default().calls_max;
}

/// Each of these takes a turn of its own.
fn reads(client: usize, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("TTL key{client}.{index}")).collect()
}

impl Scene {
    pub(super) fn dial(&self) -> Client {
        self.connections_made.update(|count| count + 1);
        let service = self.threads.borrow()[0].service.clone();
        Client::connect(&self.pool.world, &service, self.connections_made.get(), SOCKET_BYTES)
    }

    async fn on_a_slow_core<T>(&self, clients: impl Future<Output = T>) -> T {
        let work = Rc::new(Work(self.threads.borrow()[0].process.clone(), Cell::default()));
        self.pool.network.add_observer(work.clone());
        let pay = async {
            loop {
                let owed = work.1.take();
                work.0.pause_until(self.pool.world.now() + owed);
                self.pool.world.sleep(owed + Duration::from_micros(200)).await;
            }
        };
        tokio::select! { biased; output = clients => output, never = pay => never }
    }

    /// How many pipelines are answered in time in the last of three seconds, if clients reconnect after a quarter of one.
    async fn served_of_impatient(&self, clients: usize) -> usize {
        let (world, began) = (&self.pool.world, self.pool.world.now());
        let keep_asking = async |number| {
            let (mut client, mut served) = (self.dial(), 0);
            while world.now() < began + ms(3000) {
                match self.pool.operator().timeout(ms(250), client.pipeline(&reads(number, DEPTH))).await {
                    Some(replies) => {
                        served += usize::from(replies == [":-2"; DEPTH] && world.now() > began + ms(2000))
                    }
                    None => client = self.dial(),
                }
            }
            served
        };
        join_all((0..clients).map(keep_asking)).await.iter().sum()
    }
}

#[test]
fn clients_that_give_up_and_reconnect_leave_a_gateway_most_of_its_rate() {
    play_with(for_many_calls, async |scene, _| {
        let both = async { (scene.served_of_impatient(50).await, scene.served_of_impatient(1000).await) };
        let (peak, overloaded) = scene.on_a_slow_core(both).await;
        assert!(peak > 0 && overloaded > peak / 2, "{overloaded} pipelines a second are served, of {peak}");
        Ok(())
    });
}

#[test]
fn a_crowd_is_served_in_turn_and_what_has_waited_for_half_the_timeout_is_refused_whole() {
    play_with(for_many_calls, async |scene, _| {
        let has_begun = Cell::new(false);
        let ask = async |number| {
            // Among those who come at once, the simulator draws the order.
            while number >= 150 && !has_begun.get() {
                scene.pool.world.sleep(ms(10)).await;
            }
            let replies = scene.dial().pipeline(&reads(number, 8)).await;
            has_begun.set(true);
            replies
        };
        let all = scene.on_a_slow_core(join_all((0..1500).map(ask))).await;
        let is_refused =
            |replies: &&Vec<String>| replies.len() == 8 && replies.iter().all(|it| it.contains("overloaded"));
        let is_served = |replies: &&Vec<String>| *replies == &[":-2"; 8];
        let (first_served, refused) =
            (all.iter().take_while(is_served).count(), all.iter().filter(is_refused).count());
        assert!(
            first_served >= 150 && refused > 0,
            "the first {first_served} are served, and {refused} refused"
        );
        assert_eq!(all.iter().find(|replies| !is_served(replies) && !is_refused(replies)), None);
        Ok(())
    });
}

#[test]
fn long_pipelines_take_turns_and_none_is_refused() {
    play_with(for_many_calls, async |scene, _| {
        let ask = async |number| assert_eq!(scene.dial().pipeline(&reads(number, 150)).await, [":-2"; 150]);
        scene.on_a_slow_core(join_all((0..200).map(ask))).await;
        Ok(())
    });
}

/// The one who comes late has closed its side, as `nc` does.
#[test]
fn calls_that_wait_for_boxes_keep_nobody_out() {
    play_with(for_many_calls, async |scene, _| {
        let until = scene.pool.world.now() + ms(1300);
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
        let ask = async |number| assert_eq!(scene.dial().pipeline(&reads(number, 1)).await, [":-2"]);
        let come_late = async {
            let mut client = scene.dial();
            client.0.write_all(b"GET k\r\n").await.unwrap();
            client.0.shutdown().await.unwrap();
            assert_eq!(client.reply().await.unwrap(), "0");
        };
        futures::join!(join_all((0..500).map(ask)), come_late);
        Ok(())
    });
}

impl Scene {
    /// The thread is always behind meanwhile, so its gate opens no further places.
    async fn on_a_busy_core<T>(&self, clients: impl Future<Output = T>) -> T {
        let (world, process) = (&self.pool.world, self.threads.borrow()[0].process.clone());
        let other_work = async {
            loop {
                process.pause_until(world.now() + ms(4));
                world.sleep(ms(4) + Duration::from_micros(200)).await;
            }
        };
        tokio::select! { biased; output = clients => output, never = other_work => never }
    }

    /// The reply to a command on a new connection, and how long it took.
    async fn timed(&self, command: &str) -> (String, Duration) {
        let began = self.pool.world.now();
        (self.dial().pipeline(&[command.into()]).await.remove(0), self.pool.world.now() - began)
    }
}

#[test]
fn healthy_gets_do_not_queue_behind_calls_for_dead_boxes_on_a_busy_thread() {
    let six_boxes = |recipe: &mut Recipe| {
        crate::scenarios::make_roomy(recipe, 6, 8);
        recipe.client.calls_max = client::Config::default().calls_max;
    };
    play_with(six_boxes, async |scene, _| {
        let (world, gets) = (&scene.pool.world, Vec::from_iter((0..40).map(|key| format!("GET key{key}"))));
        let map = scene.pool.map().unwrap();
        for box_id in map.partitions[0].active_boxes().take(2) {
            let address = &map.member(box_id).unwrap().address;
            let model = scene.pool.network.boxes.iter().find(|model| model.address == *address).unwrap();
            model.process().pause_until(world.now() + ms(20_000));
        }
        let replies = join_all(gets.iter().map(|get| scene.timed(get))).await;
        let [dead, healthy] = ["-UNAVAILABLE", "$-1"]
            .map(|start| &gets[replies.iter().position(|it| it.0.starts_with(start)).unwrap()]);
        let come_late = async {
            world.sleep(ms(20)).await;
            scene.timed(healthy).await
        };
        let all = futures::future::join(join_all((0..1000).map(|_| scene.timed(dead))), come_late);
        let (_, (reply, took)) = scene.on_a_busy_core(all).await;
        assert!(reply == "$-1" && took < ms(40), "{reply} came after {took:?}");
        Ok(())
    });
}

#[test]
fn the_wait_for_a_place_counts_against_the_deadline() {
    play_with(for_many_calls, async |scene, _| {
        let until = scene.pool.world.now() + ms(5000);
        scene.pool.network.boxes.iter().for_each(|model| model.process().pause_until(until));
        for (reply, took) in scene.on_a_busy_core(join_all((0..1000).map(|_| scene.timed("GET k")))).await {
            assert!(reply.starts_with("-UNAVAILABLE") && took < ms(2050), "{reply} came after {took:?}");
        }
        Ok(())
    });
}

#[test]
fn transactions_that_queue_for_the_workspace_are_refused_there_or_have_time_to_end() {
    play_on_seeds(1, for_many_calls, async |scene, _| {
        scene.pool.network.set_weather(Weather { delay: ms(5), ..Weather::CALM });
        let write = async |client| {
            let pairs = String::from_iter((0..20).map(|key| format!(" {client}.{key} v")));
            scene.timed(&format!("MSET{pairs}")).await.0
        };
        let replies = join_all((0..300).map(write)).await;
        let (refused, others): (Vec<_>, Vec<_>) =
            replies.iter().partition(|it| it.contains("too many large"));
        assert_eq!(others.iter().find(|reply| **reply != "+OK"), None);
        assert!(!refused.is_empty() && !others.is_empty(), "{} are refused", refused.len());
        Ok(())
    });
}
