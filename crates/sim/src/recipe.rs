//! What one seed is made of. Each run leaves out most kinds of calls and faults, so that the few it has
//! meet each other often. This is known as swarm testing.

use std::time::Duration;

use fabric::card::Flushing;
use layout::Geometry;
use replica::Timing;

use crate::anatomy::Age;
use crate::demands::Demand;
use crate::kinds::{Fault, Role};
use crate::machine::{Card, Dice, Weather};
use crate::workload::{Mix, Operation};

const HOUR_MS: i64 = 3_600_000;

pub const fn ms(count: usize) -> Duration {
    Duration::from_millis(count as u64)
}

#[derive(Clone, Debug)]
pub struct Recipe {
    pub boxes: usize,
    /// Empty boxes that can be added.
    pub spares: usize,
    /// The pool gets the witness-only boxes that one of its size needs.
    pub has_witness_boxes: bool,
    /// And so many more, for a script that stops most boxes.
    pub more_witness_boxes: usize,
    pub region_bytes: u64,
    pub scratch_bytes: u64,
    /// With 0, each thread of a gateway has the least that it can.
    #[cfg(test)]
    pub gateway_memory_bytes: usize,
    /// The boxes have more scratch space, for copies of their commit notes.
    pub copies_notes: bool,
    pub lease_slots: u32,
    /// The boxes say that they are on disks, so each lease has a second connection for its reads.
    pub on_disk: bool,
    /// The boxes are behind RDMA cards.
    pub card: Option<Card>,
    pub geometry: Geometry,
    pub servers: usize,
    pub callers_per_server: usize,
    pub metas: usize,
    pub menders: usize,
    pub client: client::Config,
    /// Each server has a cache of its own, of this size.
    pub node_cache_bytes: usize,
    pub meta: meta::Config,
    pub mender: mender::Config,
    pub mix: Mix,
    pub weather: Weather,
    /// Whether monotonic clocks run at different speeds, and how far wall clocks are off.
    pub drift: bool,
    pub wall_skew_ms: usize,
    pub faults: Vec<(Fault, usize)>,
    /// The longest time between two faults, and the longest that one lasts.
    pub fault_gap: Duration,
    pub fault_length: Duration,
    /// How long calls and faults go on.
    pub storm: Duration,
    pub faults_at_once_max: usize,
    /// Faults that are followed by others, aimed at the recovery from them.
    pub follow_up_one_in: usize,
    /// Turns of the storm that play out a plot instead of drawing a fault.
    pub plot_one_in: usize,
    /// The plots aim at sweeps, and not at recovery.
    pub plots_against_sweeps: bool,
    /// The box that all damage and all lost disks go to.
    pub victim: Option<usize>,
    /// A second box may be damaged, which is more than the pool promises to mend by itself.
    pub harms_several_boxes: bool,
    /// The victim misdirects writes, loses them, and brings old sectors back.
    pub mishandles_sectors: bool,
    /// The boxes are dealt out to so many racks. With 0 they name none.
    pub racks: usize,
    /// The last of the first boxes is in the first rack, so that six in three racks make 3 + 2 + 1.
    pub has_larger_first_rack: bool,
    pub age: Option<Age>,
    /// One node of this role at a time has a wall clock that is so many milliseconds off.
    pub wrong_clock: Option<(Role, i64)>,
    /// That clock is also set while its node runs.
    pub clock_wanders: bool,
    /// The machine of all nodes. Otherwise each has its own.
    pub machine: Option<u32>,
    /// Servers also scan, and ask for watermarks.
    pub scans: bool,
    pub exports: bool,
    /// Each export takes only what has changed since its server's last one.
    pub by_differences: bool,
    pub ends_in_siege: bool,
    pub fills_up: bool,
    /// The storm meets a pool that is as full as it may be, with values that have changed size.
    pub has_ballast: bool,
    /// During the storm the free lists offer only small holes.
    pub perforates: bool,
    pub waived: Vec<Demand>,
}

/// Some of `choices`, each with a weight.
fn some_of<T: Copy>(dice: &Dice, choices: &[T], one_in: usize) -> Vec<(T, usize)> {
    choices.iter().filter(|_| dice.one_in(one_in)).map(|&choice| (choice, dice.pick(&[1, 2, 6]))).collect()
}

fn draw_mix(dice: &Dice, geometry: &Geometry) -> Mix {
    use Operation::*;
    let mut operations =
        some_of(dice, &[Put, PutIf, Delete, DeleteIf, Increment, Expire, Update, Snapshot], 2);
    operations.extend([(Get, dice.pick(&[2, 6, 12])), (dice.pick(&[Put, Put, Increment, Update]), 4)]);
    let buckets = (geometry.partitions * geometry.buckets_per_partition) as usize;
    let (part_bytes, overfull) = (geometry.part_bytes(), dice.one_in(10));
    Mix {
        operations,
        keys: if overfull { 3 * buckets } else { dice.pick(&[1, 1, 2, 3, 5, buckets, 3 * buckets]) },
        keys_per_tag: dice.pick(&[1, 1, 2, 3]),
        tags_per_group: 1,
        hot_one_in: dice.pick(&[0, 0, 2]),
        value_bytes_max: if overfull {
            16 * part_bytes
        } else {
            dice.pick(&[16, 100, part_bytes, 3 * part_bytes])
        },
        expiring_one_in: dice.pick(&[0, 0, 2, 6]),
        abandoned_one_in: dice.pick(&[0, 0, 0, 10]),
        rest: ms(dice.pick(&[4, 40, 150])),
        repeat_one_in: 0,
        twin_one_in: 0,
        lifetime_min: Duration::ZERO,
    }
}

impl Recipe {
    /// A pool with the basic faults alone, for scripts to adjust. Each part has dice of its own, so a setting more or less
    /// leaves the others as they are.
    pub fn draw(whole: &Dice) -> Recipe {
        let dice = &whole.named("shape");
        let (boxes, partitions) = (dice.pick(&[3, 3, 3, 4, 4, 5, 6]), dice.within(1..=4) as u32);
        let geometry = Geometry {
            hash_key: [dice.word(), dice.word()],
            seed: dice.word(),
            partitions,
            buckets_per_partition: dice.within(1..=4) as u32,
            arrays: partitions + dice.below(2) as u32,
            segment_bytes: dice.pick(&[1024, 2048, 4096]),
        };
        let servers = dice.within(2..=4);
        // Sound clocks are up to 2 s off, either way.
        let clock = client::ClockConfig { beat: ms(15), tolerance: ms(5000) };
        let dice = &whole.named("timing");
        let timing = Timing {
            tick: ms(2),
            suspect_after: ms(dice.pick(&[5, 12])),
            hang_up_after: ms(dice.pick(&[60, 300])),
            reconnect_every: ms(dice.pick(&[10, 40])),
            poll_every: ms(30),
            idle_poll_every: ms(30),
            step_limit: ms(dice.pick(&[25, 80])),
            space_patience: ms(dice.pick(&[30, 150])),
            release_after: ms(dice.pick(&[20, 200])),
            history_lifetime: ms(dice.pick(&[0, 5000])),
            export_patience: ms(600),
            clock,
        };
        let dice = &whole.named("client");
        let client = client::Config {
            rack: None,
            timeout: ms(dice.pick(&[40, 200, 600])),
            cache_bytes: dice.pick(&[0, 2 << 10, 64 << 10, 64 << 10]),
            node_cache: client::NodeCache::new(0),
            threads: 1,
            calls_max: 64,
            combine_after_races: dice.pick(&[1, 1, 2]),
            timing: timing.clone(),
            tag_keys_max: client::TAG_KEYS_MAX,
        };
        let dice = &whole.named("meta");
        let meta = meta::Config {
            only: Vec::new(),
            timing: client.timing.clone(),
            poll_every: ms(dice.pick(&[8, 20])),
            idle_sweep_every: ms(dice.pick(&[10, 60, 300])),
            quiet_sweep_every: ms(1500),
            share: meta::Share::ALL,
            grace_patience: ms(dice.pick(&[15, 50, 150])),
            take_over_after: ms(dice.pick(&[80, 200])),
            marks_max: dice.pick(&[4, 1000, 1000]),
            scans_at_once_max: dice.pick(&[2, 8]),
            clock,
        };
        let dice = &whole.named("mender");
        let mender = mender::Config {
            rebuild_after: ms(dice.pick(&[30, 200, 60_000, 60_000])),
            share_racks_after: mender::Config::default().share_racks_after,
            wait_for_third: ms(dice.pick(&[500, 10, 80])),
            range_buckets: [1, 4, 2048][(geometry.seed % 3) as usize],
            occupied_share_max: 0.0,
            levels_max: 0,
            // No import runs here.
            import_grace: None,
            threads: 1,
            quiet_rest: ms(1500),
            scrub_bytes_per_s: dice.pick(&[100 << 10, 1 << 20]),
            scrub_rest: ms(dice.pick(&[30, 150, 600])),
            round_every: ms(dice.pick(&[15, 30])),
            quiet_round_every: ms(30),
            patience: ms(dice.pick(&[40, 100])),
            meta_silence: meta.take_over_after / 2,
            timeout: ms(300),
            timing,
        };
        let dice = &whole.named("weather");
        let weather = Weather {
            late_one_in: dice.pick(&[0, 30, 300]),
            yield_one_in: dice.pick(&[0, 3, 10, 30]),
            stall_one_in: dice.pick(&[0, 10, 100]),
            tear_one_in: dice.pick(&[0, 2, 8]),
            lag: ms(dice.pick(&[10, 60, 200])),
            ..Weather::CALM
        };
        let dice = &whole.named("the rest");
        let (faults, segments) =
            (some_of(dice, &Fault::BASIC, dice.pick(&[2, 3, 5])), dice.pick(&[28, 40, 64]));
        Recipe {
            boxes,
            spares: if faults.iter().any(|&(fault, _)| fault == Fault::AddBox) {
                dice.within(1..=2)
            } else {
                0
            },
            region_bytes: (28 << 10) + segments * u64::from(geometry.segment_bytes + 136),
            has_witness_boxes: true,
            more_witness_boxes: 0,
            scratch_bytes: 64 << 10,
            #[cfg(test)]
            gateway_memory_bytes: 0,
            copies_notes: true,
            // With the fewest, dead servers' leases must be revoked before new ones can be had.
            lease_slots: servers as u32 + dice.pick(&[6, 12]),
            on_disk: false,
            card: None,
            geometry,
            servers,
            callers_per_server: dice.pick(&[1, 1, 2, 3]),
            metas: dice.pick(&[1, 1, 2]),
            menders: dice.pick(&[1, 2]),
            client,
            node_cache_bytes: 1 << 20,
            meta,
            mender,
            mix: draw_mix(&whole.named("mix"), &geometry),
            weather,
            drift: dice.one_in(3),
            wall_skew_ms: dice.pick(&[0, 0, 30, 2000]),
            faults,
            fault_gap: ms(dice.pick(&[30, 100, 300])),
            fault_length: ms(dice.pick(&[60, 200, 600])),
            storm: ms(dice.pick(&[300, 600, 1200])),
            faults_at_once_max: 1,
            follow_up_one_in: 0,
            plot_one_in: 0,
            plots_against_sweeps: false,
            victim: None,
            harms_several_boxes: false,
            mishandles_sectors: false,
            racks: 0,
            has_larger_first_rack: false,
            age: None,
            wrong_clock: None,
            clock_wanders: false,
            machine: None,
            scans: false,
            exports: false,
            by_differences: false,
            ends_in_siege: false,
            fills_up: false,
            has_ballast: false,
            perforates: false,
            waived: Vec::new(),
        }
    }

    /// A seed of the random search.
    pub fn draw_for_search(dice: &Dice, waived: &[Demand]) -> Recipe {
        let mut recipe = Recipe { waived: waived.to_vec(), ..Recipe::draw(dice) };
        recipe.faults.extend(some_of(dice, &Fault::POINTED, dice.pick(&[3, 6, 20])));
        recipe.faults_at_once_max = dice.pick(&[1, 1, 2, 3]);
        recipe.follow_up_one_in = dice.pick(&[0, 0, 3, 1]);
        recipe.on_disk = recipe.geometry.seed.is_multiple_of(3);
        recipe.copies_notes = !recipe.geometry.seed.is_multiple_of(8);
        recipe.harms_several_boxes = dice.one_in(4);
        recipe.racks = dice.pick(&[0, 0, 3, 4]);
        if recipe.geometry.seed & 2 == 0 {
            recipe.mender.share_racks_after = ms(0);
        }
        recipe.client.rack =
            (recipe.racks > 0 && recipe.geometry.seed.is_multiple_of(2)).then(|| "rack0".into());
        recipe.scans = dice.one_in(5);
        recipe.ends_in_siege = dice.one_in(3);
        recipe.mix.repeat_one_in = dice.pick(&[0, 0, 0, 2]);
        if dice.one_in(8) {
            // Longer than it takes to let a box in.
            recipe.mender.wait_for_third = ms(200);
        }
        match dice.below(40) {
            0..16 => recipe.aim_at_one_bucket(dice),
            16..22 => recipe.aim_at_membership(dice),
            22 if recipe.demands(Demand::FullPool) => recipe.make_fillable(),
            23 if recipe.demands(Demand::DamagedLabels) => recipe.aim_at_labels(dice),
            24 if recipe.demands(Demand::DrainsEnd) => recipe.aim_at_drains(),
            25..29 => recipe.aim_at_space(dice),
            29 if dice.one_in(3) => recipe.make_room_for_ballast(),
            _ => {}
        }
        recipe.perforates = dice.one_in(4);
        if dice.one_in(4) && !recipe.fills_up {
            // One key is enough to double the index.
            recipe.mender.levels_max = dice.within(1..=3) as u8;
            recipe.mender.round_every = recipe.mender.round_every.min(ms(dice.pick(&[15, 15, 30])));
        }
        if dice.one_in(8) {
            recipe.age = Some(Age::draw(dice));
        }
        if dice.one_in(16) && recipe.demands(Demand::Collisions) {
            recipe.mix.twin_one_in = dice.pick(&[1, 2]);
        }
        if dice.one_in(16) && recipe.demands(Demand::WrongClock) {
            let role = dice.pick(&[Role::Server, Role::Mender]);
            recipe.wrong_clock = Some((role, dice.pick(&[HOUR_MS, HOUR_MS, -HOUR_MS])));
            recipe.clock_wanders = dice.one_in(2);
            // No key is due while the run lasts, so a node that refuses to expire keys is never wrong.
            recipe.mix.lifetime_min = Duration::from_secs(600);
            recipe.mix.expiring_one_in = 2;
            // A node that has just started has compared its clock with nobody's.
            recipe.faults.push((Fault::Outage, 4));
        }
        if recipe.geometry.seed % 3 == 1 {
            recipe.put_behind_cards(dice);
        }
        if recipe.geometry.hash_key[0].is_multiple_of(5) && !recipe.fills_up && !recipe.has_ballast {
            recipe.add_transactions(dice);
        }
        recipe.has_witness_boxes = recipe.boxes > 3 || !dice.one_in(4);
        if recipe.boxes > 3 && recipe.geometry.arrays >= recipe.geometry.partitions && dice.one_in(3) {
            recipe.make_racks_uneven(dice);
        }
        recipe
    }

    /// One of three racks has a single box, which then has a replica of every partition.
    fn make_racks_uneven(&mut self, dice: &Dice) {
        self.racks = 3;
        self.has_larger_first_rack = self.boxes == 6 || dice.one_in(4);
        self.has_witness_boxes = dice.one_in(3);
        self.more_witness_boxes = usize::from(self.has_witness_boxes && self.boxes == 6);
    }

    pub fn put_behind_cards(&mut self, dice: &Dice) {
        let flushing = if dice.one_in(4) { Flushing::Needless } else { Flushing::ByRequest };
        self.card = Some(Card { flushing, late_one_in: dice.pick(&[2, 6, 30]) });
        self.faults.extend(some_of(dice, &[Fault::PauseAgent], 2));
    }

    /// Updates span several tags. In half of these runs all are transfers, so that the balances must add up.
    fn add_transactions(&mut self, dice: &Dice) {
        use Operation::*;
        self.mix.keys_per_tag = dice.pick(&[1, 1, 2]);
        self.mix.tags_per_group = dice.pick(&[2, 2, 3]);
        self.mix.keys = self.mix.keys.max(self.mix.keys_per_tag * self.mix.tags_per_group);
        if dice.one_in(2) {
            self.mix.operations = vec![(Transfer, 4), (Audit, dice.pick(&[1, 4])), (Get, dice.pick(&[1, 4]))];
        } else {
            self.mix.operations.extend([(Update, 6), (Snapshot, dice.pick(&[1, 4]))]);
        }
        // A transaction takes three times as long as a put, and its keys three times as many entries.
        self.client.timeout = self.client.timeout.max(ms(200));
        self.faults.push((Fault::Crash, 2));
    }

    /// One bucket, one victim and few calls, so that the faults meet the same few bytes again and again.
    fn aim_at_one_bucket(&mut self, dice: &Dice) {
        use Fault::*;
        self.boxes = dice.pick(&[3, 3, 3, 4, 5]);
        self.spares = 0;
        self.servers = dice.within(2..=3);
        self.callers_per_server = 1;
        self.metas = 1;
        self.lease_slots = 16;
        self.geometry = Geometry { partitions: 1, buckets_per_partition: 1, arrays: 2, ..self.geometry };
        self.mix.keys = dice.pick(&[1, 1, 2]);
        self.mix.value_bytes_max = 16;
        self.mix.rest = ms(dice.pick(&[40, 150, 600, 2000]));
        if dice.one_in(2) {
            self.mix.operations = vec![(Operation::Increment, 4), (Operation::Get, 1)];
        }
        self.client.timeout = ms(dice.pick(&[600, 3000]));
        self.client.timing.history_lifetime = ms(5000);
        self.mender.wait_for_third = ms(dice.pick(&[500, 500, 500, 10]));
        self.mender.round_every = ms(dice.pick(&[15, 100, 400]));
        self.mender.scrub_rest = ms(dice.pick(&[30, 150]));
        self.mender.timeout = ms(dice.pick(&[300, 2000]));
        self.meta.idle_sweep_every = ms(dice.pick(&[60, 300]));
        if dice.one_in(2) {
            self.weather = Weather::CALM;
        }
        let choices = [
            Crash,
            Pause,
            Cut,
            PowerLoss,
            Revoke,
            Outage,
            TwoLeaders,
            EmptyDisk,
            OldDisk,
            RecentDisk,
            Restart,
            RestartOthers,
            Unseat,
            Depose,
            Damage,
        ];
        self.faults = some_of(dice, &choices, 3);
        self.faults
            .extend([(dice.pick(&[DamageHead, DamageHead, RecentDisk]), 4), (dice.pick(&[Crash, Pause]), 3)]);
        self.faults_at_once_max = dice.pick(&[2, 3]);
        self.follow_up_one_in = dice.pick(&[1, 2, 4]);
        self.plot_one_in = dice.pick(&[0, 1, 1, 2]);
        // The first box begins as the primary.
        self.victim = Some(dice.pick(&[0, 0, 0, 1, 2]));
        self.fault_gap = ms(dice.pick(&[100, 300]));
        self.fault_length = ms(dice.pick(&[60, 200, 600]));
        self.storm = ms(1200);
        if self.plot_one_in == 1 {
            // A standby that takes over, or a late frame that changes the view, would cut most plots short.
            self.menders = dice.pick(&[1, 1, 1, 2]);
            self.weather = Weather::CALM;
            self.mender.patience = ms(dice.pick(&[100, 500]));
            self.mender.round_every = ms(dice.pick(&[30, 150]));
            self.mender.timeout = ms(2000);
            self.mix.rest = ms(dice.pick(&[150, 600]));
            self.mix.abandoned_one_in = 0;
            self.storm = ms(2000);
        }
    }

    /// One box mishandles its sectors, and the others stay in reach.
    pub fn aim_at_sectors(&mut self, dice: &Dice) {
        use Fault::*;
        self.victim = Some(dice.below(self.boxes));
        self.faults = some_of(dice, &[OldSector, MisdirectedSector, LostWrite, Crash, Outage], 2);
        self.faults.push((dice.pick(&[OldSector, MisdirectedSector, LostWrite]), 6));
        (self.follow_up_one_in, self.plot_one_in, self.ends_in_siege) = (0, 0, false);
        self.fault_gap = ms(dice.pick(&[10, 30, 100]));
        self.weather = Weather::CALM;
        (self.perforates, self.fills_up, self.has_ballast, self.scans) = (false, false, false, false);
        self.scratch_bytes *= 4;
        self.mishandles_sectors = true;
    }

    /// Boxes come and go, and leaders are deposed in the middle of it.
    fn aim_at_membership(&mut self, dice: &Dice) {
        use Fault::*;
        self.spares = dice.within(1..=2);
        self.faults =
            some_of(dice, &[Crash, PowerLoss, Restart, Unseat, Depose, EmptyDisk, OldDisk, Damage], 3);
        self.faults.extend([(AddBox, 6), (DrainBox, 6)]);
        self.follow_up_one_in = dice.pick(&[1, 2]);
        self.plot_one_in = dice.pick(&[0, 2]);
        self.mix.rest = ms(150);
        self.fault_gap = ms(dice.pick(&[100, 300]));
        self.storm = ms(1200);
    }

    /// Segments change hands and are swept all the time, while leases end and the table is damaged.
    fn aim_at_space(&mut self, dice: &Dice) {
        use Fault::*;
        self.boxes = 3;
        self.spares = 0;
        self.faults = some_of(dice, &[Pause, Cut, Reset, Stall, RevokeServers], 2);
        self.faults.push((dice.pick(&[DamageSegment, DamageSegment, Damage, Stall]), 6));
        self.follow_up_one_in = 0;
        self.plot_one_in = dice.pick(&[0, 2]);
        self.plots_against_sweeps = true;
        self.meta.idle_sweep_every = ms(10);
        self.mender.scrub_rest = ms(30);
        self.mix.rest = ms(dice.pick(&[4, 40]));
        self.fault_gap = ms(30);
        self.fault_length = ms(dice.pick(&[60, 200]));
        self.storm = ms(600);
    }

    /// Enough boxes that a leader can be elected without two whose labels are damaged.
    fn aim_at_labels(&mut self, dice: &Dice) {
        self.boxes = dice.within(4..=6);
        self.harms_several_boxes = true;
        self.faults = vec![(Fault::DamageLabel, 8), (dice.pick(&[Fault::Blackout, Fault::RestartOthers]), 1)];
        self.follow_up_one_in = 0;
        self.fault_gap = ms(30);
        self.storm = ms(300);
    }

    /// Two boxes in each rack, neither of which has arrays for all of the rack's replicas.
    fn aim_at_drains(&mut self) {
        self.boxes = 6;
        self.spares = 0;
        self.racks = 3;
        self.geometry = Geometry { partitions: 4, arrays: 3, ..self.geometry };
        self.faults = vec![(Fault::DrainBox, 1), (Fault::Crash, 1)];
        self.follow_up_one_in = 0;
        self.ends_in_siege = false;
        self.storm = ms(200);
    }

    /// So many buckets that the boxes are full before the buckets are.
    fn make_fillable(&mut self) {
        self.fills_up = true;
        self.geometry = Geometry {
            partitions: 1,
            buckets_per_partition: 256,
            arrays: 2,
            segment_bytes: 1024,
            ..self.geometry
        };
        self.region_bytes = (48 << 10) + 28 * (1024 + 136);
        self.mix.value_bytes_max = 16;
        self.storm = ms(100);
    }

    /// So many segments that the reserves are a small part of a box, and the usual patience.
    pub fn make_room_for_ballast(&mut self) {
        self.has_ballast = true;
        self.geometry = Geometry {
            partitions: 1,
            buckets_per_partition: 128,
            arrays: 2,
            segment_bytes: 2048,
            ..self.geometry
        };
        self.region_bytes = (48 << 10) + 128 * (2048 + 136);
        self.mix.keys = self.mix.keys.min(5);
        self.mix.value_bytes_max = self.mix.value_bytes_max.min(1024);
        self.client.timeout = ms(2000);
        self.client.timing.space_patience = ms(1200);
        self.meta.marks_max = 10_000;
        self.meta.idle_sweep_every = ms(300);
        self.mender.scrub_rest = ms(600);
        self.storm = ms(300);
    }

    pub fn witness_boxes(&self) -> usize {
        let needed = if self.has_witness_boxes { mender::witness_boxes_needed(self.boxes) } else { 0 };
        needed + self.more_witness_boxes
    }

    pub fn demands(&self, demand: Demand) -> bool {
        !self.waived.contains(&demand)
    }

    /// Whether images of disks are worth taking.
    pub fn rolls_back(&self) -> bool {
        let draws = self
            .faults
            .iter()
            .any(|(fault, _)| matches!(fault, Fault::OldDisk | Fault::RecentDisk | Fault::OldSector));
        draws || self.follow_up_one_in != 0
    }
}
