#include <stdarg.h>
#include <stdio.h>
#include <string.h>
static int open_path(const char *path, int flags, int mode) {
  if (!strcmp(path, "/proc/sys/kernel/random/boot_id")) {
    char replacement[4096]; snprintf(replacement, sizeof replacement, "%s.boot", getenv("FAULT_CONTROL"));
    int fd = syscall(SYS_openat, AT_FDCWD, replacement, flags, mode);
    if (fd >= 0) return fd;
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char *path, int flags, ...) { va_list list; va_start(list, flags); int mode = va_arg(list, int); va_end(list); return open_path(path, flags, mode); }
