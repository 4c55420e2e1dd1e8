/* Preloaded into a bank's processes, to set their wall clocks and reboot their machines without touching this one.
 *
 * $WRONG_CLOCK names a folder. A file in it holds the seconds to add to the wall clock of the node of that name, or
 * for "dev", of the command that creates the bank. The file "boot_id", if there is one, stands in for the kernel's. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char offset_path[PATH_MAX], boot_path[PATH_MAX];

__attribute__((constructor)) static void start(int count, char **arguments) {
    const char *name = count > 2 && !strcmp(arguments[1], "node") ? basename(arguments[2]) : "dev";
    snprintf(offset_path, sizeof offset_path, "%s/%s", getenv("WRONG_CLOCK"), name);
    snprintf(boot_path, sizeof boot_path, "%s/boot_id", getenv("WRONG_CLOCK"));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    int file = clock == CLOCK_REALTIME ? syscall(SYS_openat, AT_FDCWD, offset_path, O_RDONLY | O_CLOEXEC) : -1;
    if (file >= 0) {
        char text[32] = {0};
        if (read(file, text, sizeof text - 1) > 0) time->tv_sec += atoll(text);
        close(file);
    }
    return result;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!strcmp(path, "/proc/sys/kernel/random/boot_id") && !access(boot_path, R_OK)) path = boot_path;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
