// Preloaded into a box, it fails the pages of the region file that hold the bytes in BAD_IF, until they are written.
// A read gets EIO and the mapping SIGBUS, as from a disk. With DISK_IS_AWAY, reads that bypass the cache fail too.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096 };
static char *mapping;
static _Atomic char is_bad[1 << 16];

// The box gives this advice for its whole mapping, once it has made that.
int madvise(void *start, size_t length, int advice) {
    if (advice != MADV_RANDOM) return ((typeof(madvise) *)dlsym(RTLD_NEXT, "madvise"))(start, length, advice);
    mapping = start;
    int empty = memfd_create("empty", 0);
    for (size_t at = 0; at < length; at += PAGE) {
        if (!memmem(mapping + at, PAGE, getenv("BAD_IF"), strlen(getenv("BAD_IF")))) continue;
        is_bad[at / PAGE] = 1;
        mmap(mapping + at, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, empty, 0);
    }
    return 0;
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t at) {
    if (is_bad[at / PAGE] || (getenv("DISK_IS_AWAY") && fcntl(file, F_GETFL) & O_DIRECT)) {
        errno = EIO;
        return -1;
    }
    return ((typeof(pread64) *)dlsym(RTLD_NEXT, "pread64"))(file, bytes, length, at);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    ssize_t written = ((typeof(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, length, at);
    if (written == PAGE && is_bad[at / PAGE]) {
        mmap(mapping + at, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, file, at);
        is_bad[at / PAGE] = 0;
    }
    return written;
}
