#include <stdio.h>
#include <string.h>
/* Delays each read of an archive file by 300 ms. */
ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
  char link[40], path[1024] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/archive")) usleep(300000);
  return syscall(SYS_pread64, fd, buffer, count, offset);
}
