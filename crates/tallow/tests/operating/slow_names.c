/* Preloaded, it answers for the name slow.test with 127.0.0.1 after 5 s, as when the first name server is dead.
 * For NAME.file.test it gives the address in the file of that name, and fails if there is none. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name && strcmp(name, "slow.test") == 0) {
        sleep(5);
        name = "127.0.0.1";
    }
    char address[64];
    if (name && strstr(name, ".file.test")) {
        FILE *file = fopen(name, "re");
        if (!file) return EAI_AGAIN;
        name = fgets(address, sizeof address, file);
        fclose(file);
    }
    return real(name, service, hints, found);
}
