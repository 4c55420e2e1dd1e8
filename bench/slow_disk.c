// Makes one process's disk slow. It is loaded with LD_PRELOAD, and used by slow_bank.py.
//
// While the file $SLOW_DISK/<pid> holds "<bytes a second> <microseconds>", each sync of that process waits for as long
// as the bytes written since the last would take, and for that many microseconds more. Syncs wait for each other.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define FILES_MAX 4096
#define PIECE_BYTES 65536

static _Atomic long unsynced[FILES_MAX];
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

static int read_limits(long *bytes_per_second, long *micros) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("SLOW_DISK"), getpid());
    FILE *file = fopen(path, "r");
    if (!file) return 0;
    int count = fscanf(file, "%ld %ld", bytes_per_second, micros);
    fclose(file);
    return count == 2;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    unsynced[fd % FILES_MAX] += count;
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

static void wait_for_disk(int fd) {
    long left = atomic_exchange(&unsynced[fd % FILES_MAX], 0), bytes_per_second, micros = 0;
    // A large sync goes in pieces, so that a small one need not wait for all of it.
    for (; left > 0 && read_limits(&bytes_per_second, &micros); left -= PIECE_BYTES) {
        pthread_mutex_lock(&disk);
        usleep(1000000 * (left < PIECE_BYTES ? left : PIECE_BYTES) / bytes_per_second);
        pthread_mutex_unlock(&disk);
        usleep(1);
    }
    if (micros > 0) usleep(micros);
}

int fdatasync(int fd) {
    wait_for_disk(fd);
    return syscall(SYS_fdatasync, fd);
}

int fsync(int fd) {
    wait_for_disk(fd);
    return syscall(SYS_fsync, fd);
}
