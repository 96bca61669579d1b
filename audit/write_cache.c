// A file system that remembers how to undo every write that has not been synced, so that power.py can cut the power.
//
//     write_cache FOLDER UNDO_FOLDER direct|buffered
//
// It is mounted over FOLDER, and passes everything on to what lies beneath. Before each write it appends the old bytes
// to the file in UNDO_FOLDER that is named after the inode, and a sync empties that. As on a disk, a write with
// O_DSYNC makes only itself durable. Names and sizes are durable at once, and nothing can be discarded.
// A `buffered` one is read through the page cache, so that a metadata store can map its file.
//
// After SIGUSR1 half of the syncs never return, so that the cut comes at the worst moment.

#define FUSE_USE_VERSION 312
#define _GNU_SOURCE
#include <dirent.h>
#include <err.h>
#include <errno.h>
#include <fuse.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define SECTOR 512

// Followed by `length` old bytes.
struct entry {
    uint64_t offset;
    uint32_t length, is_durable;
};

struct handle {
    int data, undo;
};

static int beneath, undo_folder;
static bool is_direct;
static pthread_mutex_t changing = PTHREAD_MUTEX_INITIALIZER;
static volatile sig_atomic_t is_failing;

static void begin_failing(int) { is_failing = true; }
static bool is_stuck(void) { return is_failing && random() % 2; }
static const char *relative(const char *path) { return path[1] ? path + 1 : "."; }
static int outcome(ssize_t result) { return result < 0 ? -errno : result; }
static struct handle *handle_of(struct fuse_file_info *file) { return (struct handle *)file->fh; }

static int get_status(const char *path, struct stat *status, struct fuse_file_info *) {
    return outcome(fstatat(beneath, relative(path), status, 0));
}

static int list(const char *path, void *names, fuse_fill_dir_t add, off_t, struct fuse_file_info *,
                enum fuse_readdir_flags) {
    DIR *folder = fdopendir(openat(beneath, relative(path), O_RDONLY | O_DIRECTORY));
    if (!folder) return -errno;
    for (struct dirent *each; (each = readdir(folder));) add(names, each->d_name, NULL, 0, 0);
    return outcome(closedir(folder));
}

static int make_folder(const char *path, mode_t mode) { return outcome(mkdirat(beneath, relative(path), mode)); }
static int remove_file(const char *path) { return outcome(unlinkat(beneath, relative(path), 0)); }

static int rename_file(const char *from, const char *to, unsigned flags) {
    return outcome(renameat2(beneath, relative(from), beneath, relative(to), flags));
}

static int resize(const char *, off_t bytes, struct fuse_file_info *file) {
    return file ? outcome(ftruncate(handle_of(file)->data, bytes)) : -ENOSYS;
}

static int create_file(const char *path, mode_t mode, struct fuse_file_info *file) {
    struct stat status;
    int data = openat(beneath, relative(path), O_RDWR | (file->flags & (O_CREAT | O_TRUNC)), mode);
    if (data < 0 || fstat(data, &status)) return -errno;
    char name[32];
    snprintf(name, sizeof name, "%ju", (uintmax_t)status.st_ino);
    int undo = openat(undo_folder, name, O_WRONLY | O_CREAT | O_APPEND, 0600);
    struct handle *handle = malloc(sizeof *handle);
    if (undo < 0 || !handle) err(1, "opening the undo log of %s", path);
    *handle = (struct handle){data, undo};
    file->fh = (uint64_t)handle;
    // Otherwise the kernel would follow each write with O_DSYNC by a sync of the whole file.
    file->direct_io = is_direct;
    return 0;
}

static int open_file(const char *path, struct fuse_file_info *file) { return create_file(path, 0, file); }

static int close_file(const char *, struct fuse_file_info *file) {
    close(handle_of(file)->data);
    close(handle_of(file)->undo);
    free(handle_of(file));
    return 0;
}

static int read_file(const char *, char *bytes, size_t length, off_t offset, struct fuse_file_info *file) {
    return outcome(pread(handle_of(file)->data, bytes, length, offset));
}

static int write_file(const char *path, const char *bytes, size_t length, off_t offset, struct fuse_file_info *file) {
    struct handle *handle = handle_of(file);
    bool is_synced = file->flags & O_DSYNC, hangs = is_synced && is_stuck();
    off_t start = offset / SECTOR * SECTOR, end = (offset + length + SECTOR - 1) / SECTOR * SECTOR;
    ssize_t entry_bytes = sizeof(struct entry) + end - start;
    struct entry *entry = calloc(1, entry_bytes);
    if (!entry) err(1, "writing %s", path);
    *entry = (struct entry){start, end - start, is_synced && !hangs};

    pthread_mutex_lock(&changing);
    // A durable write matters only if it may cover one that is not.
    if (!entry->is_durable || lseek(handle->undo, 0, SEEK_END) > 0)
        if (pread(handle->data, entry + 1, end - start, start) < 0 ||
            write(handle->undo, entry, entry_bytes) != entry_bytes)
            err(1, "writing the undo log of %s", path);
    int written = outcome(pwrite(handle->data, bytes, length, offset));
    pthread_mutex_unlock(&changing);

    free(entry);
    while (hangs) pause();
    return written;
}

static int sync_file(const char *, int, struct fuse_file_info *file) {
    for (bool hangs = is_stuck(); hangs;) pause();
    pthread_mutex_lock(&changing);
    int result = outcome(ftruncate(handle_of(file)->undo, 0));
    pthread_mutex_unlock(&changing);
    return result;
}

int main(int count, char **words) {
    static const struct fuse_operations operations = {
        .getattr = get_status, .readdir = list, .open = open_file, .release = close_file,
        .read = read_file, .write = write_file, .fsync = sync_file, .create = create_file,
        .mkdir = make_folder, .unlink = remove_file, .rename = rename_file, .truncate = resize,
    };
    if (count != 4) errx(2, "usage: write_cache FOLDER UNDO_FOLDER direct|buffered");
    is_direct = !strcmp(words[3], "direct");
    beneath = open(words[1], O_RDONLY | O_DIRECTORY);
    undo_folder = open(words[2], O_RDONLY | O_DIRECTORY);
    if (beneath < 0 || undo_folder < 0) err(1, "opening the folders");
    srandom(getpid());
    signal(SIGUSR1, begin_failing);
    return fuse_main(3, ((char *[]){words[0], "-f", words[1], NULL}), &operations, NULL);
}
