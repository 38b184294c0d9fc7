// Preloaded into Valkey, this turns Nagle's algorithm off on the connections that it dials.
//
// Valkey 9 does that only for those that it accepts, and has no setting for the others. So a replica holds back an
// acknowledgement until TCP has confirmed the one before, and WAIT stalls for up to 40 ms. See journal/measuring.md.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    int on = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    return syscall(SYS_connect, socket, address, length);
}
