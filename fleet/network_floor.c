// Measures the lookup latency that a network allows for the reference workload's traffic, between
// servers that do no work.
//
//   network_floor server INDEX HOST,HOST,... BASE_PORT
//   network_floor client INDEX HOST,HOST,... BASE_PORT SECONDS WRITES_PER_SECOND STREAM_COUNT
//
// A client sends one lookup per five writes to random servers, in batches of 20. Writes share a
// lookup's frame, or wait for up to 20 ms. A server asks a peer before it answers a lookup, as
// ReadIndex does. It sends 600 B per write to its 6 peers every 10 ms, and 80 B per write to each
// reader every 40 ms. A client reads the streams of STREAM_COUNT servers.
//
// A client prints one line per second: the Unix time, the lookups sent, the highest latency in
// microseconds, and BIN:COUNT pairs for bins of 100 microseconds. A server exits once its clients
// have been silent for 2 s.
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

// Offsets from BASE_PORT.
enum { REQUEST_PORT, REPLICATION_PORT, STREAM_PORT };

enum {
  MAX_HOSTS = 1024,
  MAX_FDS = 8192,
  MAX_SECONDS = 120,
  MAX_WAITING_REQUESTS = 4096,
  PEER_COUNT = 6,
  BATCH_SIZE = 20,
  BIN_COUNT = 50000,
  BUFFER_BYTES = 1 << 20,
  CONNECT_ATTEMPT_COUNT = 600,
};

// A response repeats the header of its request.
typedef struct {
  uint32_t length;
  uint16_t lookup_count, write_count;
  double scheduled_time;
} Header;
typedef struct {
  uint8_t *bytes;
  size_t length;
} InputBuffer;
typedef struct {
  int fd;
  Header header;
} WaitingRequest;
typedef struct {
  int fd, waiting_count, in_flight_count;
  WaitingRequest requests[MAX_WAITING_REQUESTS];
} Peer;
typedef struct {
  long sent_count, max_micros, bins[BIN_COUNT];
} SecondResult;

static char *hosts[MAX_HOSTS];
static int host_count, self_index, base_port;
static InputBuffer input_buffers[MAX_FDS];
static uint8_t zero_bytes[4 * BUFFER_BYTES];

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void watch_socket(int epoll_fd, int fd) {
  epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
}

static void start_thread(void *(*function)(void *)) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, NULL);
}

// Retries for a minute, because the machines do not start together.
static int open_socket(int host_index, int port_offset, bool is_listener) {
  struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *result;
  if (getaddrinfo(hosts[host_index], NULL, &hints, &result)) {
    fprintf(stderr, "Cannot resolve host %s\n", hosts[host_index]);
    exit(2);
  }
  struct sockaddr_in address = *(struct sockaddr_in *)result->ai_addr;
  address.sin_port = htons(base_port + port_offset);
  if (is_listener && ntohl(address.sin_addr.s_addr) >> 24 != IN_LOOPBACKNET)
    address.sin_addr.s_addr = INADDR_ANY;
  for (int attempt = 0; attempt < CONNECT_ATTEMPT_COUNT; attempt++, usleep(100000)) {
    int fd = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    if (is_listener ? !bind(fd, (void *)&address, sizeof address) && !listen(fd, 1024)
                    : !connect(fd, (void *)&address, sizeof address))
      return fd;
    close(fd);
  }
  fprintf(stderr, "Cannot open %s:%d: %s\n", hosts[host_index], base_port + port_offset,
          strerror(errno));
  exit(2);
}

static void send_frame(int fd, Header header, size_t payload_length) {
  header.length = sizeof header + payload_length;
  struct iovec parts[] = {{&header, sizeof header}, {zero_bytes, payload_length}};
  sendmsg(fd, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, 0);
}

static void read_frames(int fd, void (*handle_frame)(int, Header)) {
  InputBuffer *input = &input_buffers[fd];
  if (!input->bytes) input->bytes = malloc(BUFFER_BYTES);
  ssize_t count = recv(fd, input->bytes + input->length, BUFFER_BYTES - input->length, 0);
  if (count <= 0) {
    close(fd);
    input->length = 0;
    return;
  }
  size_t position = 0, end = input->length + count;
  for (Header header; end - position >= sizeof header; position += header.length) {
    memcpy(&header, input->bytes + position, sizeof header);
    if (end - position < header.length) break;
    handle_frame(fd, header);
  }
  input->length = end - position;
  memmove(input->bytes, input->bytes + position, input->length);
}

// The server.

static Peer peers[PEER_COUNT];
static int reader_fds[MAX_HOSTS];
static atomic_int reader_count;
static atomic_long unreplicated_row_count, unstreamed_row_count;
static double last_request_time = INFINITY;

static int get_peer_index(int peer) {
  return (self_index + 3 * host_count + (peer < 3 ? peer + 1 : 2 - peer)) % host_count;
}

static void send_response(int fd, Header header) {
  send_frame(fd, header, header.lookup_count * 220 + header.write_count * 12);
}

static void start_confirmation(Peer *peer) {
  if (peer->in_flight_count || !peer->waiting_count) return;
  peer->in_flight_count = peer->waiting_count;
  send_frame(peer->fd, (Header){0}, 16);
}

static void complete_confirmation(Peer *peer) {
  for (int i = 0; i < peer->in_flight_count; i++)
    send_response(peer->requests[i].fd, peer->requests[i].header);
  peer->waiting_count -= peer->in_flight_count;
  memmove(peer->requests, peer->requests + peer->in_flight_count,
          peer->waiting_count * sizeof(WaitingRequest));
  peer->in_flight_count = 0;
  start_confirmation(peer);
}

static void handle_server_frame(int fd, Header header) {
  for (Peer *peer = peers; peer < peers + PEER_COUNT; peer++) {
    if (peer->fd == fd) {
      complete_confirmation(peer);
      return;
    }
  }
  last_request_time = get_time();
  unreplicated_row_count += header.write_count;
  unstreamed_row_count += header.write_count;
  Peer *peer = &peers[lrand48() % 3];  // Three of the six peers cover every replica set.
  if (!header.lookup_count || peer->waiting_count == MAX_WAITING_REQUESTS) {
    send_response(fd, header);
    return;
  }
  peer->requests[peer->waiting_count++] = (WaitingRequest){fd, header};
  start_confirmation(peer);
}

static void *run_replication(void *unused) {
  int listener = open_socket(self_index, REPLICATION_PORT, true), epoll_fd = epoll_create1(0),
      fds[PEER_COUNT];
  static uint8_t buffer[BUFFER_BYTES];
  static bool is_inbound[MAX_FDS];
  watch_socket(epoll_fd, listener);
  for (int i = 0; i < PEER_COUNT; i++)
    watch_socket(epoll_fd, fds[i] = open_socket(get_peer_index(i), REPLICATION_PORT, false));
  for (double next_time = get_time();;) {
    struct epoll_event events[16];
    int event_count =
        epoll_wait(epoll_fd, events, 16, fmax(0, ceil((next_time - get_time()) * 1000)));
    for (int i = 0; i < event_count; i++) {
      int fd = events[i].data.fd;
      if (fd == listener) {
        fd = accept(listener, NULL, NULL);
        is_inbound[fd] = true;
        watch_socket(epoll_fd, fd);
      } else if (recv(fd, buffer, sizeof buffer, 0) <= 0)
        close(fd);
      else if (is_inbound[fd])
        send(fd, zero_bytes, 32, MSG_DONTWAIT);
    }
    if (get_time() < next_time) continue;
    next_time = get_time() + 0.010;
    size_t length =
        fmin(sizeof zero_bytes, atomic_exchange(&unreplicated_row_count, 0) * 600 / PEER_COUNT);
    for (int i = 0; length && i < PEER_COUNT; i++) send(fds[i], zero_bytes, length, MSG_DONTWAIT);
  }
  return unused;
}

static void *accept_readers(void *unused) {
  for (int listener = open_socket(self_index, STREAM_PORT, true); reader_count < MAX_HOSTS;
       reader_count++)
    reader_fds[reader_count] = accept(listener, NULL, NULL);
  return unused;
}

static void *publish_streams(void *unused) {
  for (;; usleep(40000)) {
    size_t length = fmin(sizeof zero_bytes, atomic_exchange(&unstreamed_row_count, 0) * 80);
    for (int i = 0; length && i < reader_count; i++)
      send(reader_fds[i], zero_bytes, length, MSG_DONTWAIT);
  }
  return unused;
}

static void run_server(void) {
  int listener = open_socket(self_index, REQUEST_PORT, true), epoll_fd = epoll_create1(0);
  start_thread(run_replication);
  start_thread(accept_readers);
  start_thread(publish_streams);
  watch_socket(epoll_fd, listener);
  for (int i = 0; i < PEER_COUNT; i++)
    watch_socket(epoll_fd, peers[i].fd = open_socket(get_peer_index(i), REQUEST_PORT, false));
  while (get_time() - 2 < last_request_time) {
    struct epoll_event events[64];
    int event_count = epoll_wait(epoll_fd, events, 64, 500);
    for (int i = 0; i < event_count; i++) {
      if (events[i].data.fd == listener)
        watch_socket(epoll_fd, accept(listener, NULL, NULL));
      else
        read_frames(events[i].data.fd, handle_server_frame);
    }
  }
}

// The client.

static SecondResult results[MAX_SECONDS];
static int server_fds[MAX_HOSTS], stream_epoll_fd;
static double start_time;

static void *read_streams(void *unused) {
  static uint8_t buffer[BUFFER_BYTES];
  for (struct epoll_event event; epoll_wait(stream_epoll_fd, &event, 1, -1) >= 0;) {
    if (recv(event.data.fd, buffer, sizeof buffer, 0) <= 0) close(event.data.fd);
  }
  return unused;
}

static void handle_client_frame(int fd, Header header) {
  (void)fd;
  if (!header.lookup_count) return;
  SecondResult *result = &results[(int)(header.scheduled_time - start_time)];
  double micros = (get_time() - header.scheduled_time) * 1e6;
  result->max_micros = fmax(result->max_micros, micros);
  // Above 20 ms, only every tenth bin is used, which keeps the output short.
  int bin = fmin(BIN_COUNT - 1, micros / 100);
  result->bins[bin < 200 ? bin : bin / 10 * 10 + 9] += header.lookup_count;
}

static void send_batch(double scheduled_time, double writes_per_second) {
  static double last_send_times[MAX_HOSTS];
  int lookup_counts[MAX_HOSTS] = {0};
  for (int i = 0; i < BATCH_SIZE; i++) lookup_counts[lrand48() % host_count]++;
  for (int i = 0; i < host_count; i++) {
    double waited_seconds = fmin(0.1, scheduled_time - last_send_times[i]);
    if (!lookup_counts[i] && waited_seconds < 0.018) continue;
    int write_count = waited_seconds * writes_per_second / host_count + drand48();
    last_send_times[i] = scheduled_time;
    if (lookup_counts[i] || write_count)
      send_frame(server_fds[i], (Header){0, lookup_counts[i], write_count, scheduled_time},
                 lookup_counts[i] * 24 + write_count * 100);
  }
  results[(int)(scheduled_time - start_time)].sent_count += BATCH_SIZE;
}

static void run_client(int second_count, double writes_per_second, int stream_count) {
  int epoll_fd = epoll_create1(0), timer_fd = timerfd_create(CLOCK_REALTIME, 0);
  watch_socket(epoll_fd, timer_fd);
  for (int i = 0; i < host_count; i++)
    watch_socket(epoll_fd, server_fds[i] = open_socket(i, REQUEST_PORT, false));
  stream_epoll_fd = epoll_create1(0);
  for (int i = 0; i < stream_count; i++)
    watch_socket(stream_epoll_fd,
                 open_socket((self_index * stream_count + i) % host_count, STREAM_PORT, false));
  start_thread(read_streams);
  sched_setscheduler(0, SCHED_FIFO,
                     &(struct sched_param){1});  // As the load generator's senders do.
  start_time = ceil(get_time());
  double batch_time = start_time, end_time = start_time + second_count;
  while (get_time() < end_time + 1) {
    double wake_time = batch_time < end_time ? batch_time : end_time + 1;
    timerfd_settime(timer_fd, TFD_TIMER_ABSTIME,
                    &(struct itimerspec){.it_value = {wake_time, fmod(wake_time, 1) * 1e9}}, NULL);
    struct epoll_event events[64];
    int event_count = epoll_wait(epoll_fd, events, 64, -1);
    for (int i = 0; i < event_count; i++)
      if (events[i].data.fd != timer_fd) read_frames(events[i].data.fd, handle_client_frame);
    if (get_time() < batch_time || batch_time >= end_time) continue;
    send_batch(batch_time, writes_per_second);
    batch_time -= log(1 - drand48()) * BATCH_SIZE * 5 / writes_per_second;
  }
  for (int second = 0; second < second_count; second++) {
    SecondResult *result = &results[second];
    printf("%.0f %ld %ld", start_time + second, result->sent_count, result->max_micros);
    for (int bin = 0; bin < BIN_COUNT; bin++)
      if (result->bins[bin]) printf(" %d:%ld", bin, result->bins[bin]);
    printf("\n");
  }
}

int main(int argument_count, char **arguments) {
  bool is_server = argument_count == 5;
  if (!is_server && (argument_count != 8 || atoi(arguments[5]) > MAX_SECONDS)) {
    fprintf(stderr, "Usage: see the top of network_floor.c. SECONDS is at most %d.\n", MAX_SECONDS);
    return 2;
  }
  for (char *host = strtok(arguments[3], ","); host; host = strtok(NULL, ",")) {
    if (host_count == MAX_HOSTS) {
      fprintf(stderr, "The list has more than %d hosts\n", MAX_HOSTS);
      return 2;
    }
    hosts[host_count++] = host;
  }
  signal(SIGPIPE, SIG_IGN);
  self_index = atoi(arguments[2]);
  base_port = atoi(arguments[4]);
  srand48(self_index * 7919 + argument_count);
  if (is_server)
    run_server();
  else
    run_client(atoi(arguments[5]), atof(arguments[6]), atoi(arguments[7]));
  return 0;
}
