// Preloaded by crashes.py. It kills the process group just before a process's Nth write or sync in the
// file system of its current directory. N is in DIE_AT.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/types.h>

static void count(int file) {
    static _Atomic int calls;
    struct stat its, ours;
    if (fstat(file, &its) == 0 && stat(".", &ours) == 0 && its.st_dev == ours.st_dev &&
        ++calls == atoi(getenv("DIE_AT"))) {
        kill(0, SIGKILL);
    }
}

#define COUNTED(type, name, parameters, arguments)                  \
    type name parameters {                                          \
        count(file);                                                \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name)) arguments; \
    }

COUNTED(ssize_t, write, (int file, const void *bytes, size_t length), (file, bytes, length))
COUNTED(int, fsync, (int file), (file))
COUNTED(int, fdatasync, (int file), (file))
