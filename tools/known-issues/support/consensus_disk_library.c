#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile struct control {
  long operations, error_number, skip_count, max_count, bytes_per_second, delay_millis, start_offset, end_offset, inode, hit_count, byte_count;
  char pattern[168];
} no_fault, *control = &no_fault;
static long next_nanos;
__attribute__((constructor)) static void map_control(void) {
  int fd = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_CONTROL"), O_RDWR);
  if (fd >= 0) { control = mmap(0, 256, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); close(fd); }
}
static long get_nanos(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000000L + now.tv_nsec; }
static int match_path(int operation, const char *path) {
  return (control->operations & operation) && strstr(path, "/data/") && strstr(path, (char *) control->pattern);
}
static int match_descriptor(int operation, int fd) {
  if (!(control->operations & operation)) return 0;
  struct stat status;
  if (control->inode && (fstat(fd, &status) || status.st_ino != control->inode)) return 0;
  char link_name[32], path[512];
  sprintf(link_name, "/proc/self/fd/%d", fd);
  long length = readlink(link_name, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  return match_path(operation, path);
}
static int inject_fault(void) {
  long index = __sync_fetch_and_add(&control->hit_count, 1) - control->skip_count;
  if (index < 0 || (control->max_count && index >= control->max_count)) return 0;
  if (control->delay_millis) usleep(1000 * control->delay_millis);
  while (control->operations && control->error_number < 0) usleep(10000);
  if (!control->operations || control->error_number <= 0) return 0;
  errno = control->error_number;
  return 1;
}
static long limit_rate(long byte_count) {
  long rate = control->bytes_per_second, previous, end;
  if (byte_count <= 0 || !rate) return byte_count;
  do {
    long now = get_nanos();
    previous = next_nanos;
    end = (previous > now ? previous : now) + byte_count * 1000000000L / rate;
  } while (!__sync_bool_compare_and_swap(&next_nanos, previous, end));
  while (control->operations && get_nanos() < end) usleep(2000);
  __sync_fetch_and_add(&control->byte_count, byte_count);
  return byte_count;
}
static int match_range(long offset, long count) { return !control->end_offset || (offset < control->end_offset && offset + count > control->start_offset); }
#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })
#define TRANSFER(operation, offset, call) \
  if (!match_descriptor(operation, fd) || !match_range(offset, count)) return call; \
  return inject_fault() ? -1 : limit_rate(call);
ssize_t read(int fd, void *buffer, size_t count) { TRANSFER(1, lseek(fd, 0, SEEK_CUR), REAL(read)(fd, buffer, count)) }
ssize_t pread(int fd, void *buffer, size_t count, off_t offset) { TRANSFER(1, offset, REAL(pread)(fd, buffer, count, offset)) }
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) { TRANSFER(1, offset, REAL(pread64)(fd, buffer, count, offset)) }
ssize_t write(int fd, const void *buffer, size_t count) { TRANSFER(2, lseek(fd, 0, SEEK_CUR), REAL(write)(fd, buffer, count)) }
ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) { TRANSFER(2, offset, REAL(pwrite)(fd, buffer, count, offset)) }
ssize_t pwrite64(int fd, const void *buffer, size_t count, off_t offset) { TRANSFER(2, offset, REAL(pwrite64)(fd, buffer, count, offset)) }
int fsync(int fd) { return match_descriptor(4, fd) && inject_fault() ? -1 : REAL(fsync)(fd); }
int fdatasync(int fd) { return match_descriptor(4, fd) && inject_fault() ? -1 : REAL(fdatasync)(fd); }
#define OPEN(name) int name(const char *path, int flags, ...) { \
  va_list arguments; va_start(arguments, flags); int mode = va_arg(arguments, int); va_end(arguments); \
  return (flags & O_CREAT) && match_path(8, path) && access(path, F_OK) && inject_fault() ? -1 : REAL(name)(path, flags, mode); }
OPEN(open) OPEN(open64)
int mkdir(const char *path, mode_t mode) { return match_path(8, path) && access(path, F_OK) && inject_fault() ? -1 : REAL(mkdir)(path, mode); }
int link(const char *source, const char *path) { return match_path(8, path) && inject_fault() ? -1 : REAL(link)(source, path); }
int rename(const char *source, const char *path) { return match_path(16, path) && inject_fault() ? -1 : REAL(rename)(source, path); }
int unlink(const char *path) { return match_path(32, path) && inject_fault() ? -1 : REAL(unlink)(path); }
int rmdir(const char *path) { return match_path(32, path) && inject_fault() ? -1 : REAL(rmdir)(path); }
