// Preloaded into a node, to give it a wrong clock or a medium that a power loss can be done to.
//   SHIM_CLOCK=FILE    the wall clock, the steady clock and the clock since boot are ahead by the three 8-byte counts of nanoseconds in FILE, which may change at any time
//   SHIM_MACHINE=FILE  the node has a machine of its own: FILE holds its ids, and the clocks are also wrong for a reader that goes past libc (x86-64 only)
//   SHIM_MEDIUM=FILE   a sync of FILE copies what it held when the sync began to FILE.durable, which is all that a power loss must keep
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *ahead;
static int (*real_clock)(clockid_t, struct timespec *);

static int kernel_clock(clockid_t id, struct timespec *t) { return syscall(SYS_clock_gettime, id, t); }

// Makes this process's copy of the vDSO's entry jump to clock_gettime below.
static void divert_vdso(void) {
#ifndef __x86_64__
    abort();
#endif
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *target = clock_gettime, *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    memcpy(jump + 2, &target, 8);
    real_clock = kernel_clock;
    int memory = open("/proc/self/mem", O_RDWR);
    if (!entry || pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) abort();
    close(memory);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    const char *own = getenv("SHIM_MACHINE");
    int is_id = !strcmp(path, "/proc/sys/kernel/random/boot_id") || !strcmp(path, "/etc/machine-id");
    return openat(AT_FDCWD, own && is_id ? own : path, flags, mode);
}

__attribute__((constructor)) static void begin(void) {
    const char *path = getenv("SHIM_CLOCK");
    int fd = path ? open(path, O_RDONLY) : -1;
    if (fd >= 0) {
        ahead = mmap(0, 24, PROT_READ, MAP_SHARED, fd, 0);
        close(fd);
    }
    if (getenv("SHIM_MACHINE")) divert_vdso();
}

int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real_clock) real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real_clock(id, t);
    int wall = id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE;
    int steady = id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_MONOTONIC_RAW;
    if (!result && ahead && (wall || steady || id == CLOCK_BOOTTIME)) {
        int64_t ns = t->tv_sec * 1000000000LL + t->tv_nsec + ahead[wall ? 0 : steady ? 1 : 2];
        t->tv_sec = ns / 1000000000, t->tv_nsec = ns % 1000000000;
    }
    return result;
}

enum { PAGE = 4096 };

static void copy_words(volatile uint64_t *to, volatile uint64_t *from) {
    for (int i = 0; i < PAGE / 8; i++) to[i] = from[i];
}

static int sync_medium(int fd, long call) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static char *durable, *staged;
    static size_t *changed;
    const char *path = getenv("SHIM_MEDIUM");
    struct stat mine, medium;
    if (!path || fstat(fd, &mine) || stat(path, &medium) || mine.st_ino != medium.st_ino || mine.st_dev != medium.st_dev) return syscall(call, fd);
    size_t size = mine.st_size, count = 0;
    static char *live;
    static size_t mapped;
    pthread_mutex_lock(&lock);
    if (size != mapped) {
        char name[4200];
        snprintf(name, sizeof name, "%s.durable", path);
        int copy = open(name, O_RDWR | O_CREAT, 0600), file = open(path, O_RDONLY);
        if (copy < 0 || file < 0 || ftruncate(copy, size)) abort();
        durable = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, copy, 0);
        live = mmap(0, size, PROT_READ, MAP_SHARED, file, 0);
        staged = malloc(size), changed = malloc(size / PAGE * sizeof *changed), mapped = size;
        close(copy), close(file);
    }
    for (size_t at = 0; at + PAGE <= size; at += PAGE)
        if (memcmp(live + at, durable + at, PAGE)) {
            copy_words((void *)(staged + count * PAGE), (void *)(live + at));
            changed[count++] = at;
        }
    usleep(1000); // whoever answers before the sync has returned can now be caught
    for (size_t i = 0; i < count; i++) copy_words((void *)(durable + changed[i]), (void *)(staged + i * PAGE));
    pthread_mutex_unlock(&lock);
    return 0;
}

int fdatasync(int fd) { return sync_medium(fd, SYS_fdatasync); }
int fsync(int fd) { return sync_medium(fd, SYS_fsync); }
