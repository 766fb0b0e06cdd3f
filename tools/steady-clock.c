// Preloaded by steady-clock: the wall clock is the steady clock plus OFFSET_NS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

// An allocator may read the clock before `start` has run.
static int ask_kernel(clockid_t clock, struct timespec *now) { return syscall(SYS_clock_gettime, clock, now); }
static int (*real_clock)(clockid_t, struct timespec *) = ask_kernel;

__attribute__((constructor)) static void start(void) { real_clock = dlsym(RTLD_NEXT, "clock_gettime"); }

static int64_t wall_ns(void) {
    struct timespec now;
    real_clock(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000ll + now.tv_nsec + OFFSET_NS;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE) return real_clock(clock, now);
    int64_t ns = wall_ns();
    *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    return 0;
}

int gettimeofday(struct timeval *now, void *zone) {
    int64_t us = wall_ns() / 1000;
    *now = (struct timeval){us / 1000000, us % 1000000};
    if (zone) *(struct timezone *)zone = (struct timezone){0, 0};
    return 0;
}

time_t time(time_t *copy) {
    time_t now = wall_ns() / 1000000000;
    if (copy) *copy = now;
    return now;
}
