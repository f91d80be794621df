/*
 * An LD_PRELOAD library that gives a server its own boot, and records what its disk would keep in a
 * power loss. host.py reads that record. HOST_DIRECTORY holds:
 *
 *   boot_id      replaces /proc/sys/kernel/random/boot_id
 *   control      struct control
 *   synced/ID    a file's content at its last fsync, or a directory's lines of "TYPE ID NAME"
 *
 * An ID is a file handle, which unlike an inode number is not reused. That of HOST_DATA_DIRECTORY is
 * "root". Only files below it are recorded. A write through mmap or O_SYNC never counts as synced.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) \
  ({ \
    static __typeof__(name) *function; \
    function ?: (function = dlsym(RTLD_NEXT, #name)); \
  })

enum { BLOCK_WRITES = 1, BLOCK_SYNCS = 2, BUCKET_COUNT = 1024, ID_LENGTH = 2 * MAX_HANDLE_SZ + 1 };

static volatile struct control {
  long blocked_operations, boot_seconds;
} *control;

/* The range of a file that has changed since its last fsync in this process. */
struct changed_range {
  char id[ID_LENGTH];
  off_t start, end;
  struct changed_range *next;
};

static struct bucket {
  pthread_mutex_t mutex;
  struct changed_range *ranges;
} buckets[BUCKET_COUNT];

static const char *host_directory, *data_directory;

/* An incomplete record would look like lost data. */
static long require_success(long result, const char *operation) {
  if (result < 0) {
    perror(operation);
    abort();
  }
  return result;
}

static int open_host_file(const char *prefix, const char *name, int flags) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s%s", host_directory, prefix, name);
  return require_success(openat(AT_FDCWD, path, flags | O_CLOEXEC, 0600), path);
}

__attribute__((constructor)) static void map_control(void) {
  host_directory = getenv("HOST_DIRECTORY");
  data_directory = getenv("HOST_DATA_DIRECTORY");
  int fd = open_host_file("", "control", O_RDONLY);
  control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, fd, 0);
  close(fd);
}

static int format_id(int directory_fd, const char *name, char *id) {
  struct file_handle *handle = alloca(sizeof *handle + MAX_HANDLE_SZ);
  int mount_id;
  handle->handle_bytes = MAX_HANDLE_SZ;
  if (name_to_handle_at(directory_fd, name, handle, &mount_id, AT_EMPTY_PATH) < 0) return -1;
  for (unsigned i = 0; i < handle->handle_bytes; i++) sprintf(id + 2 * i, "%02x", handle->f_handle[i]);
  return 0;
}

/* Returns the bucket of fd and fills in id, or returns NULL if fd is not in the data directory. */
static struct bucket *find_bucket(int fd, char *id) {
  char link[32], path[PATH_MAX] = {0};
  struct stat status;
  if (!control || fstat(fd, &status) || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) return NULL;
  sprintf(link, "/proc/self/fd/%d", fd);
  require_success(readlink(link, path, sizeof path - 1), link);
  size_t length = strlen(data_directory);
  if (strncmp(path, data_directory, length) || (path[length] && path[length] != '/')) return NULL;
  if (path[length]) require_success(format_id(fd, "", id), path);
  else strcpy(id, "root");
  return &buckets[status.st_ino % BUCKET_COUNT];
}

/* Needs the bucket's mutex. An earlier process may have changed any part of an unknown file. */
static struct changed_range *get_range(struct bucket *bucket, const char *id) {
  struct changed_range *range = bucket->ranges;
  while (range && strcmp(range->id, id)) range = range->next;
  if (!range) {
    range = malloc(sizeof *range);
    *range = (struct changed_range){.start = 0, .end = LONG_MAX, .next = bucket->ranges};
    strcpy(range->id, id);
    bucket->ranges = range;
  }
  return range;
}

static void record_change(struct bucket *bucket, const char *id, off_t start, off_t end) {
  pthread_mutex_lock(&bucket->mutex);
  struct changed_range *range = get_range(bucket, id);
  if (start < range->start) range->start = start;
  if (end > range->end) range->end = end;
  pthread_mutex_unlock(&bucket->mutex);
}

static void wait_until_unblocked(int operation) {
  while (control->blocked_operations & operation) usleep(10000);
}

static void save_file(int fd, off_t size, struct changed_range *range) {
  char link[32];
  sprintf(link, "/proc/self/fd/%d", fd);
  int source = require_success(openat(AT_FDCWD, link, O_RDONLY | O_CLOEXEC), link);
  int target = open_host_file("synced/", range->id, O_WRONLY | O_CREAT);
  /* This also covers a file that grew by copy_file_range or sendfile. */
  off_t saved_size = lseek(target, 0, SEEK_END);
  off_t offset = range->start < saved_size ? range->start : saved_size, target_offset = offset;
  off_t end = size > saved_size || size < range->end ? size : range->end;
  while (offset < end &&
         require_success(copy_file_range(source, &offset, target, &target_offset, end - offset, 0), link)) {
  }
  require_success(REAL(ftruncate64)(target, size), range->id);
  range->start = LONG_MAX;
  range->end = 0;
  close(source);
  close(target);
}

/* Returns -1 if an entry was renamed or deleted meanwhile. */
static int write_listing(int fd, int target) {
  DIR *directory = fdopendir(require_success(openat(fd, ".", O_RDONLY | O_CLOEXEC), "openat"));
  int result = 0;
  for (struct dirent *entry; !result && (entry = readdir(directory));) {
    char id[ID_LENGTH];
    if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
    result = format_id(fd, entry->d_name, id);
    if (result && errno != ENOENT) require_success(result, entry->d_name);
    if (!result) dprintf(target, "%c %s %s\n", entry->d_type == DT_DIR ? 'd' : 'f', id, entry->d_name);
  }
  closedir(directory);
  return result;
}

static void save_directory(int fd, const char *id) {
  char temporary_name[ID_LENGTH + 4];
  sprintf(temporary_name, "%s.tmp", id);
  for (int result = -1; result;) {
    int target = open_host_file("synced/", temporary_name, O_WRONLY | O_CREAT | O_TRUNC);
    result = write_listing(fd, target);
    close(target);
  }
  int synced_fd = open_host_file("", "synced", O_RDONLY);
  require_success(renameat(synced_fd, temporary_name, synced_fd, id), id);
  close(synced_fd);
}

static int sync_descriptor(int fd, int (*real_sync)(int)) {
  char id[ID_LENGTH];
  struct bucket *bucket = find_bucket(fd, id);
  if (!bucket) return real_sync(fd);
  wait_until_unblocked(BLOCK_SYNCS);
  if (real_sync(fd)) return -1;
  struct stat status;
  pthread_mutex_lock(&bucket->mutex);
  require_success(fstat(fd, &status), id);
  if (S_ISDIR(status.st_mode)) save_directory(fd, id);
  else save_file(fd, status.st_size, get_range(bucket, id));
  pthread_mutex_unlock(&bucket->mutex);
  return 0;
}

int fsync(int fd) { return sync_descriptor(fd, REAL(fsync)); }

int fdatasync(int fd) { return sync_descriptor(fd, REAL(fdatasync)); }

/* start and end are evaluated after the call, and may use its result. */
#define CHANGE_FILE(call, start, end) \
  char id[ID_LENGTH]; \
  struct bucket *bucket = find_bucket(fd, id); \
  if (bucket) wait_until_unblocked(BLOCK_WRITES); \
  ssize_t result = call; \
  if (bucket && result >= 0) record_change(bucket, id, start, end); \
  return result;

ssize_t write(int fd, const void *buffer, size_t count) {
  CHANGE_FILE(REAL(write)(fd, buffer, count), lseek(fd, 0, SEEK_CUR) - result, lseek(fd, 0, SEEK_CUR))
}

ssize_t writev(int fd, const struct iovec *vectors, int count) {
  CHANGE_FILE(REAL(writev)(fd, vectors, count), lseek(fd, 0, SEEK_CUR) - result, lseek(fd, 0, SEEK_CUR))
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  CHANGE_FILE(REAL(pwrite64)(fd, buffer, count, offset), offset, offset + result)
}

ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) {
  return pwrite64(fd, buffer, count, offset);
}

int ftruncate64(int fd, off64_t size) { CHANGE_FILE(REAL(ftruncate64)(fd, size), size, LONG_MAX) }

int ftruncate(int fd, off_t size) { return ftruncate64(fd, size); }

static int open_uptime(void) {
  struct timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  int fd = require_success(memfd_create("uptime", MFD_CLOEXEC), "memfd_create");
  dprintf(fd, "%ld.%02ld 0.00\n", now.tv_sec - control->boot_seconds, now.tv_nsec / 10000000);
  lseek(fd, 0, SEEK_SET);
  return fd;
}

int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  if (!strcmp(path, "/proc/sys/kernel/random/boot_id")) return open_host_file("", "boot_id", O_RDONLY);
  if (!strcmp(path, "/proc/uptime")) return open_uptime();
  return REAL(open64)(path, flags, mode);
}
