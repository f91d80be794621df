#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
/* control[0] is the fsync delay in milliseconds, control[1] the wall clock offset in seconds. */
static volatile long zero[4], *control = zero;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_control(void) {
  int fd = open(getenv("FAULT_CONTROL"), O_RDONLY);
  if (fd >= 0) { control = mmap(0, 32, PROT_READ, MAP_SHARED, fd, 0); close(fd); }
}
static void delay_sync(void) { for (long elapsed = 0; elapsed < control[0]; elapsed += 10) usleep(10000); }
int fsync(int fd) { delay_sync(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay_sync(); return syscall(SYS_fdatasync, fd); }
int clock_gettime(clockid_t id, struct timespec *time) {
  if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real_clock_gettime(id, time);
  if (id == CLOCK_REALTIME) time->tv_sec += control[1];
  return result;
}
int gettimeofday(struct timeval *value, void *zone) {
  struct timespec time; clock_gettime(CLOCK_REALTIME, &time);
  value->tv_sec = time.tv_sec; value->tv_usec = time.tv_nsec / 1000; return 0;
}
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
/* control[2] is the spool fault: 1 is EROFS, 2 is EIO on one 4 KiB block of the file with sequence control[3], 3 is ENOSPC. */
#define BAD_BLOCK_START 8192
#define BAD_BLOCK_END 12288
static int is_spool_path(const char *path) { return strstr(path, "/spool/") != 0; }
static int resolve_spool_path(int fd, char *path) {
  char link[40]; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, 1023);
  return length > 0 && (path[length] = 0, is_spool_path(path));
}
int open64(const char *path, int flags, ...) {
  va_list arguments; va_start(arguments, flags); int mode = va_arg(arguments, int); va_end(arguments);
  /* FAULT_CONTROL.boot gives the server its own boot id, as on a separate machine. */
  if (!strcmp(path, "/proc/sys/kernel/random/boot_id")) {
    char replacement[4096]; snprintf(replacement, sizeof replacement, "%s.boot", getenv("FAULT_CONTROL"));
    int fd = syscall(SYS_openat, AT_FDCWD, replacement, flags, mode);
    if (fd >= 0) return fd;
  }
  if (control != zero && control[2] == 1 && (flags & O_ACCMODE) != O_RDONLY && is_spool_path(path)) { errno = EROFS; return -1; }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int unlink(const char *path) {
  if (control != zero && control[2] == 1 && is_spool_path(path)) { errno = EROFS; return -1; }
  return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
ssize_t write(int fd, const void *buffer, size_t count) {
  char path[1024];
  if (control != zero && control[2] == 3 && resolve_spool_path(fd, path)) { errno = ENOSPC; return -1; }
  return syscall(SYS_write, fd, buffer, count);
}
ssize_t read(int fd, void *buffer, size_t count) {
  char path[1024], infix[32];
  if (control != zero && control[2] == 2 && resolve_spool_path(fd, path)) {
    snprintf(infix, sizeof infix, "_%ld_", control[3]);
    off_t offset = lseek(fd, 0, SEEK_CUR);
    if (strstr(strrchr(path, '/'), infix) && offset < BAD_BLOCK_END && offset + count > BAD_BLOCK_START) {
      if (offset >= BAD_BLOCK_START) { errno = EIO; return -1; }
      count = BAD_BLOCK_START - offset;
    }
  }
  return syscall(SYS_read, fd, buffer, count);
}
