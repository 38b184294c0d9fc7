//! A file as a slice of atomic words. All of the box's `unsafe` is here.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::{io, ptr, slice};

use rustix::mm::{self, MapFlags, ProtFlags};

use crate::words;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The largest pages that a DAX device can insist on.
const GIANT_PAGE_BYTES: usize = 1 << 30;
/// Whether [`write_back`] works on this kind of processor.
pub const CAN_WRITE_BACK: bool = cfg!(target_arch = "x86_64");
/// With these the kernel makes the file system's own records durable before a page is first changed. Only DAX has them.
const DIRECT: MapFlags = MapFlags::SHARED_VALIDATE.union(MapFlags::SYNC);
/// From Linux 6.1. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: c_int = 25;

pub struct Mapping {
    /// Address space that is larger than the file by one page, so that the file can start on one.
    reserved: *mut c_void,
    reserved_bytes: usize,
    start: *mut c_void,
    length_bytes: usize,
}

// SAFETY: the memory is reached only as atomics, and belongs to no thread.
unsafe impl Send for Mapping {}
// SAFETY: as for `Send`.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// The caller has locked `file`, which has `length_bytes`.
    pub fn new(file: &File, length_bytes: usize) -> io::Result<Mapping> {
        Mapping::with(file, length_bytes, MapFlags::SHARED, HUGE_PAGE_BYTES)
    }

    /// The same for persistent memory. A change is durable once it has left the processor's caches, with no sync.
    pub fn direct(file: &File, length_bytes: usize) -> io::Result<Mapping> {
        Mapping::with(file, length_bytes, DIRECT, GIANT_PAGE_BYTES)
    }

    /// Zeros in memory, of which a page takes none until it is written.
    pub fn volatile(length_bytes: usize) -> io::Result<Mapping> {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses an address that is not in use.
        let start = unsafe { mm::mmap_anonymous(ptr::null_mut(), length_bytes, access, flags)? };
        let mapping = Mapping { reserved: start, reserved_bytes: length_bytes, start, length_bytes };
        // One word would otherwise cost a huge page, and the time to clear it.
        mapping.advise(0..length_bytes, libc::MADV_NOHUGEPAGE);
        Ok(mapping)
    }

    /// It touches no byte, so the file may be empty.
    pub fn can_be_direct(file: &File) -> bool {
        // SAFETY: the kernel chooses an address that is not in use, and nothing but the unmapping uses it.
        unsafe {
            let trial = mm::mmap(ptr::null_mut(), 1, ProtFlags::READ | ProtFlags::WRITE, DIRECT, file, 0);
            trial.and_then(|start| mm::munmap(start, 1)).is_ok()
        }
    }

    fn with(file: &File, length_bytes: usize, sharing: MapFlags, page_bytes: usize) -> io::Result<Mapping> {
        let reserved_bytes = length_bytes + page_bytes;
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses an address that is not in use.
        let reserved =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), reserved_bytes, ProtFlags::empty(), flags)? };
        let start = reserved.map_addr(|address| address.next_multiple_of(page_bytes));
        let mapping = Mapping { reserved, reserved_bytes, start, length_bytes };
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let flags = sharing | MapFlags::FIXED;
        // SAFETY: this replaces a part of the space that we have just reserved.
        unsafe { mm::mmap(start, length_bytes, access, flags, file, 0)? };
        // Readahead would fill the cache with large folios, each of which a sync then writes whole.
        mapping.advise(0..length_bytes, libc::MADV_RANDOM);
        Ok(mapping)
    }

    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the range is aligned, stays mapped while `self` lives, and any bits are a valid atomic.
        // The lock keeps other boxes from truncating the file, which would raise SIGBUS.
        unsafe { slice::from_raw_parts(self.start.cast(), self.length_bytes / 8) }
    }

    /// Works on tmpfs even if that is mounted without huge pages. Gives up when the kernel has none left.
    pub fn use_huge_pages(&self) {
        for offset in (0..self.length_bytes / HUGE_PAGE_BYTES).map(|page| page * HUGE_PAGE_BYTES) {
            // The kernel does not collapse a range that is all hole.
            self.advise(offset..offset + 1, libc::MADV_POPULATE_READ);
            // It also fails now and then because a page is briefly in use.
            if !(0..3).any(|_| self.advise(offset..offset + HUGE_PAGE_BYTES, MADV_COLLAPSE)) {
                return tracing::info!(huge_bytes = offset, "the rest of the region uses small pages");
            }
        }
    }

    pub fn populate(&self) {
        self.advise(0..self.length_bytes, libc::MADV_POPULATE_READ);
    }

    /// Whether the kernel took the advice.
    fn advise(&self, range: Range<usize>, advice: c_int) -> bool {
        assert!(range.end <= self.length_bytes);
        // SAFETY: the range is ours, and no advice in this file changes its contents.
        unsafe { libc::madvise(self.start.byte_add(range.start), range.len(), advice) == 0 }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the whole reservation is ours, and no borrow from `words` outlives `self`.
        let _ = unsafe { mm::munmap(self.reserved, self.reserved_bytes) };
    }
}

/// A page that the kernel cannot supply ends the process with SIGBUS. From now on it first says what to do.
///
/// A single bad page of a disk [does not get that far](crate::sectors).
pub fn explain_bus_errors() {
    extern "C" fn explain(signal: c_int) {
        const ADVICE: &str = "error: a page of the region cannot be read or has no space. If the disk is full, make room, \
            and restart the box. Otherwise the disk has failed, or the file has been cut short: see the kernel's log, \
            keep this file, and restart the box with a new one on a sound disk, which the pool refills\n";
        // SAFETY: a signal handler may call all three.
        unsafe {
            libc::write(libc::STDERR_FILENO, ADVICE.as_ptr().cast(), ADVICE.len());
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
    // SAFETY: the handler touches nothing of the code that it interrupts.
    unsafe { libc::signal(libc::SIGBUS, explain as *const () as libc::sighandler_t) };
}

/// For the header on persistent memory, as a DAX device has no `read` or `write`. A write is durable at once.
impl FileExt for Mapping {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut found = Vec::new();
        words::read(self.words(), &(offset as usize..offset as usize + buffer.len()), &mut found);
        buffer.copy_from_slice(&found);
        Ok(buffer.len())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        words::write(self.words(), offset as usize, bytes);
        write_back(&self.words()[words::covering(&(offset as usize..offset as usize + bytes.len()))]);
        Ok(bytes.len())
    }
}

/// Sends the cache lines of `words` to the memory controller, whichever core has changed them, and waits for that.
#[cfg(target_arch = "x86_64")]
pub fn write_back(words: &[AtomicU64]) {
    use std::arch::asm;
    use std::arch::x86_64::{__cpuid, __cpuid_count, _mm_clflush, _mm_mfence, _mm_sfence};
    use std::sync::LazyLock;

    const LINE_BYTES: usize = 64;
    /// Unlike CLFLUSH it leaves the line in the cache, and works on many lines at once.
    static HAS_CLWB: LazyLock<bool> =
        LazyLock::new(|| __cpuid(0).eax >= 7 && __cpuid_count(7, 0).ebx & 1 << 24 != 0);

    let Range { start, end } = words.as_ptr_range();
    let lines = (start.addr() / LINE_BYTES * LINE_BYTES..end.addr()).step_by(LINE_BYTES);
    // SAFETY: each line lies in a page that is mapped, and neither instruction changes it.
    unsafe {
        // CLWB may pass an earlier load, and then miss the store of another core that this load has seen.
        _mm_mfence();
        for line in lines.filter(|_| !words.is_empty()).map(|line| start.cast::<u8>().with_addr(line)) {
            if *HAS_CLWB {
                asm!("clwb [{}]", in(reg) line, options(nostack, preserves_flags));
            } else {
                _mm_clflush(line);
            }
        }
        _mm_sfence();
    }
}

/// A box on persistent memory starts on such a processor only if its caches are persistent, or as a stand-in.
#[cfg(not(target_arch = "x86_64"))]
pub fn write_back(_: &[AtomicU64]) {}

/// Starts to bring a word's cache line in, without waiting for it.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn prefetch(word: &AtomicU64) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has the instruction, and it cannot fault.
    unsafe {
        std::arch::x86_64::_mm_prefetch(word.as_ptr().cast(), std::arch::x86_64::_MM_HINT_T1);
    }
}
