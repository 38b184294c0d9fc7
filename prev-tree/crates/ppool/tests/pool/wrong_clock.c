// Preloaded into one process, it moves that process's wall clock by the seconds that a symbolic link names.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    char seconds[16] = {0};
    if (clock == CLOCK_REALTIME && readlink(getenv("CLOCK_AHEAD_LINK"), seconds, sizeof seconds - 1) > 0) {
        time->tv_sec += atol(seconds);
    }
    return result;
}

int gettimeofday(struct timeval *time, void *zone) {
    struct timespec now;
    int result = clock_gettime(CLOCK_REALTIME, &now);
    *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return result;
}
