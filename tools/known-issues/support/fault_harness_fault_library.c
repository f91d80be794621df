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
static volatile long zero[2], *control = zero;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_control(void) {
  int fd = open(getenv("FAULT_CONTROL"), O_RDONLY);
  if (fd >= 0) { control = mmap(0, 16, PROT_READ, MAP_SHARED, fd, 0); close(fd); }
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
