// Preloaded into one process, it makes each look-up of a name take 3 s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    typeof(getaddrinfo) *look_up = dlsym(RTLD_NEXT, "getaddrinfo");
    sleep(3);
    return look_up(name, port, hints, found);
}
