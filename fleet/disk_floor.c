// Measures the random reads of 4 KiB that a disk serves without the page cache: disk_floor FILE
//
// It creates FILE, reads it with one request in flight and then with as many as a server of two
// shards has, prints the two rates per second, and deletes it.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

enum { FILE_BYTES = 256 << 20, WRITE_BYTES = 1 << 20, READ_BYTES = 4096, MAX_DEPTH = 64 };

static int fd;
static atomic_bool is_stopped;
static atomic_long read_count;

static void check_success(bool is_successful, const char *operation) {
  if (!is_successful) {
    perror(operation);
    exit(1);
  }
}

static void *read_blocks(void *thread_index) {
  unsigned seed = (uintptr_t)thread_index;
  void *buffer = aligned_alloc(READ_BYTES, READ_BYTES);
  for (; !is_stopped; read_count++) {
    off_t offset = rand_r(&seed) % (FILE_BYTES / READ_BYTES) * (off_t)READ_BYTES;
    check_success(pread(fd, buffer, READ_BYTES, offset) == READ_BYTES, "pread");
  }
  return NULL;
}

static long measure_read_rate(uintptr_t depth) {
  pthread_t threads[MAX_DEPTH];
  is_stopped = false;
  for (uintptr_t i = 0; i < depth; i++) pthread_create(&threads[i], NULL, read_blocks, (void *)i);
  read_count = 0;
  sleep(2);
  long rate = read_count / 2;
  is_stopped = true;
  for (uintptr_t i = 0; i < depth; i++) pthread_join(threads[i], NULL);
  return rate;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "Usage: disk_floor FILE\n");
    return 2;
  }
  fd = open(arguments[1], O_RDWR | O_CREAT | O_EXCL | O_DIRECT, 0600);
  check_success(fd >= 0 && !unlink(arguments[1]), arguments[1]);
  void *buffer = aligned_alloc(READ_BYTES, WRITE_BYTES);
  check_success(getrandom(buffer, WRITE_BYTES, 0) > 0, "getrandom");
  for (int i = 0; i < FILE_BYTES / WRITE_BYTES; i++)
    check_success(write(fd, buffer, WRITE_BYTES) == WRITE_BYTES, "write");
  check_success(!fsync(fd), "fsync");
  long single_rate = measure_read_rate(1);
  printf("%ld %ld\n", single_rate, measure_read_rate(MAX_DEPTH));
  return 0;
}
