/* Preloaded, it answers for the name slow.test with 127.0.0.1 after 5 s, as when the first name server is dead. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name && strcmp(name, "slow.test") == 0) {
        sleep(5);
        name = "127.0.0.1";
    }
    return real(name, service, hints, found);
}
