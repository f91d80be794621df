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
