// An LD_PRELOAD library that records what POSIX guarantees to survive a power loss.
//
// Each fsync or fdatasync at or below the directory $RECORD_SYNCS_OF replaces the file
// $RECORD_SYNCS_IN/ID, where ID names the inode, or is "root". For a regular file it holds the
// content. For a directory it holds one line per entry: "file ID NAME" or "directory ID NAME".
// A write that is made durable in another way (O_SYNC, msync) counts as unsynced, and so does a
// symbolic link.
//
// If the symbolic link $RECORD_SYNCS_IN/block exists, the sync of a file whose name starts with the
// link's target never returns, and creates the directory $RECORD_SYNCS_IN/blocked.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ID_SIZE = 64 };

static pthread_mutex_t record_mutex = PTHREAD_MUTEX_INITIALIZER;

static void require(int condition, const char *operation) {
  if (!condition) {
    fprintf(stderr, "record_syncs: %s failed: %s\n", operation, strerror(errno));
    abort();
  }
}

// The birth time tells apart the files that reuse an inode number. Returns 0 if `name` is gone.
static int identify_inode(int directory, const char *name, char *id, int *is_directory) {
  struct statx status;
  if (statx(directory, name, AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_BTIME, &status) != 0) {
    require(errno == ENOENT, "statx");
    return 0;
  }
  require(status.stx_mask & STATX_BTIME, "reading the birth time");
  snprintf(id, ID_SIZE, "%llu-%lld-%u", status.stx_ino, status.stx_btime.tv_sec,
           status.stx_btime.tv_nsec);
  *is_directory = S_ISDIR(status.stx_mode);
  return 1;
}

// Closes `source`.
static void write_listing(int source, int target) {
  DIR *directory = fdopendir(source);
  require(directory != NULL, "fdopendir");
  for (struct dirent *entry; (entry = readdir(directory)) != NULL;) {
    char id[ID_SIZE];
    int is_directory;
    if (strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0 &&
        entry->d_type != DT_LNK && identify_inode(source, entry->d_name, id, &is_directory)) {
      const char *type = is_directory ? "directory" : "file";
      require(dprintf(target, "%s %s %s\n", type, id, entry->d_name) > 0, "dprintf");
    }
  }
  closedir(directory);
}

// Closes `source`.
static void write_content(int source, int target) {
  ssize_t count;
  while ((count = sendfile(target, source, NULL, INT_MAX)) != 0) {
    require(count > 0 || errno == EINTR, "sendfile");
  }
  close(source);
}

static void block_if_requested(const char *output_directory, const char *name) {
  char path[PATH_MAX], prefix[NAME_MAX + 1];
  snprintf(path, sizeof path, "%s/block", output_directory);
  ssize_t length = readlink(path, prefix, sizeof prefix);
  if (length > 0 && strncmp(name, prefix, length) == 0) {
    snprintf(path, sizeof path, "%s/blocked", output_directory);
    require(mkdir(path, 0700) == 0 || errno == EEXIST, "mkdir");
    for (;;) {
      pause();
    }
  }
}

static void record_sync(int descriptor) {
  const char *root = getenv("RECORD_SYNCS_OF");
  const char *output_directory = getenv("RECORD_SYNCS_IN");
  char link[ID_SIZE], path[PATH_MAX] = {0}, id[ID_SIZE], temporary[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  size_t root_length = strlen(root);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, root, root_length) != 0 ||
      (path[root_length] != '/' && path[root_length] != '\0')) {
    return;
  }
  block_if_requested(output_directory, strrchr(path, '/') + 1);
  int is_root = path[root_length] == '\0', is_directory = 0;
  pthread_mutex_lock(&record_mutex);
  // The caller's descriptor may be write-only, and its offset must not move.
  int source = open(link, O_RDONLY | O_CLOEXEC);
  require(source >= 0 && identify_inode(source, "", id, &is_directory), "reopening the file");
  snprintf(temporary, sizeof temporary, "%s/temporary", output_directory);
  int target = open(temporary, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  require(target >= 0, "creating the record");
  (is_directory ? write_listing : write_content)(source, target);
  close(target);
  snprintf(path, sizeof path, "%s/%s", output_directory, is_root ? "root" : id);
  require(rename(temporary, path) == 0, "rename");
  pthread_mutex_unlock(&record_mutex);
}

// The record comes first, so that it has nothing that was written during the real call.
int fsync(int descriptor) {
  record_sync(descriptor);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  record_sync(descriptor);
  return syscall(SYS_fdatasync, descriptor);
}
