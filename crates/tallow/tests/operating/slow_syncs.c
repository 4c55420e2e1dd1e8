/* Preloaded into a node. While the file $SLOW_SYNCS exists, each sync takes as many milliseconds as that file says. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long delay_millis(void) {
    long millis = 0;
    FILE *file = fopen(getenv("SLOW_SYNCS"), "re");
    if (file) {
        if (fscanf(file, "%ld", &millis) != 1) millis = 0;
        fclose(file);
    }
    return millis;
}

static int sync_late(long call, int file) {
    for (long waited = 0; waited < delay_millis(); waited += 10) usleep(10000);
    return syscall(call, file);
}

int fsync(int file) { return sync_late(SYS_fsync, file); }

int fdatasync(int file) { return sync_late(SYS_fdatasync, file); }
