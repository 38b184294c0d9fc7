//! The files of one point. They are read from the newest back, and each bucket counts in the first that has it. So any number
//! of them is put together in one pass, with a bit of memory for each bucket.

use anyhow::{Context, Result, anyhow, ensure};

use super::directory::{Directory, Point, Points};
use super::format::{DAMAGED, Footer, Heading, Reader, Stored};

pub struct Chain {
    pub directory: Directory,
    /// The point's own file comes first.
    pub files: Vec<Point>,
    pub footer: Footer,
}

/// The buckets of a block that no later file has replaced.
pub struct Live {
    /// Its place among the files of the chain.
    pub file: usize,
    pub heading: Heading,
    pub buckets: Vec<Stored>,
}

/// What the newer files have had of a partition.
#[derive(Clone, Default)]
struct Cover {
    level: Option<u8>,
    bits: Vec<u64>,
    /// The file that has all the rest.
    whole_in: Option<usize>,
}

impl Chain {
    /// Whoever uses it must have a [hold](Directory::hold).
    pub fn to(directory: &Directory, points: &Points, point: Point) -> Result<Chain> {
        let files = points.lineage(point).map_err(|missing| {
            anyhow!(
                "the backup of {} rests on number {missing}, which {directory} lacks; `ppool backups` shows what is left",
                point.moment
            )
        })?;
        Ok(Chain { directory: directory.clone(), files, footer: directory.open(point)?.footer })
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().filter_map(|&it| self.directory.path(it).metadata().ok()).map(|it| it.len()).sum()
    }

    /// Each partition has at least one block. An error is the last item, and what came before it is then not the point.
    pub fn blocks(&self) -> impl Iterator<Item = Result<Live>> + '_ {
        let covers = vec![Cover::default(); self.footer.origin.partitions as usize];
        let mut merge = Merge { chain: self, file: 0, reader: None, wanted: self.footer.id, covers };
        std::iter::from_fn(move || {
            let next = merge.next().transpose()?;
            Some(next.inspect_err(|_| merge.file = self.files.len()))
        })
    }
}

struct Merge<'a> {
    chain: &'a Chain,
    file: usize,
    reader: Option<Reader>,
    /// The id that the file must have.
    wanted: u64,
    covers: Vec<Cover>,
}

impl Merge<'_> {
    fn next(&mut self) -> Result<Option<Live>> {
        let directory = &self.chain.directory;
        while let Some(&point) = self.chain.files.get(self.file) {
            let mut reader = self.reader.take().map_or_else(|| directory.open(point), Ok)?;
            if let Some(live) = self.next_in(&mut reader).with_context(|| directory.cannot_use(point))? {
                self.reader = Some(reader);
                return Ok(Some(live));
            }
            (self.file, self.wanted) = (self.file + 1, reader.footer.parent.unwrap_or(0));
        }
        Ok(None)
    }

    fn next_in(&mut self, reader: &mut Reader) -> Result<Option<Live>> {
        let Footer { origin, id, parent, .. } = reader.footer;
        ensure!(
            (origin, id) == (self.chain.footer.origin, self.wanted),
            "the next backup was made after another one"
        );
        while let Some((heading, mut buckets)) = reader.next_block()? {
            let cover = self.covers.get_mut(heading.partition as usize).context(DAMAGED)?;
            if cover.whole_in.is_some_and(|file| file != self.file) {
                continue;
            }
            let count = origin.buckets_at(heading.level)?;
            let is_same_level = *cover.level.get_or_insert(heading.level) == heading.level;
            ensure!(is_same_level && buckets.iter().all(|it| it.index < count), DAMAGED);
            cover.bits.resize(count.div_ceil(64) as usize, 0);
            cover.whole_in = heading.is_from_nothing.then_some(self.file);
            buckets.retain(|bucket| {
                let (word, bit) = (&mut cover.bits[bucket.index as usize / 64], 1 << (bucket.index % 64));
                std::mem::replace(word, *word | bit) & bit == 0
            });
            return Ok(Some(Live { file: self.file, heading, buckets }));
        }
        ensure!(parent.is_some() || self.covers.iter().all(|it| it.whole_in.is_some()), DAMAGED);
        Ok(None)
    }
}
