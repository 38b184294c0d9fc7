// Preloaded into one process, it stops that just before it first sends or writes the bytes in PAUSE_BEFORE.
// As on another machine, the process does not meet the others' Unix sockets.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

static void look_at(const void *bytes, size_t length) {
    static _Atomic int matches;
    const char *wanted = getenv("PAUSE_BEFORE");
    if (memmem(bytes, length, wanted, strlen(wanted)) && matches++ == 0) raise(SIGSTOP);
}

ssize_t send(int socket, const void *bytes, size_t length, int flags) {
    look_at(bytes, length);
    return ((typeof(send) *)dlsym(RTLD_NEXT, "send"))(socket, bytes, length, flags);
}

ssize_t write(int file, const void *bytes, size_t length) {
    look_at(bytes, length);
    return ((typeof(write) *)dlsym(RTLD_NEXT, "write"))(file, bytes, length);
}

ssize_t writev(int socket, const struct iovec *parts, int count) {
    for (int part = 0; part < count; part++) look_at(parts[part].iov_base, parts[part].iov_len);
    return ((typeof(writev) *)dlsym(RTLD_NEXT, "writev"))(socket, parts, count);
}

int bind(int socket, const struct sockaddr *address, socklen_t length) {
    // Without a name the kernel picks one.
    if (address->sa_family == AF_UNIX) length = sizeof(sa_family_t);
    return ((typeof(bind) *)dlsym(RTLD_NEXT, "bind"))(socket, address, length);
}
