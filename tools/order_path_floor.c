// Measures the latency and CPU time of the message pattern of scenarios/slice.yaml on one machine, without Beacon code:
// client -> gateway shard -> partition -> fdatasync on 2 of 3 replicas -> partition -> shard -> client, over loopback TCP.
// It has Poisson arrivals, skewed sessions, a hot pair, acks in submission order and 0.3 us of matching per command.
// It has no feeds, fills, checkpoints, microbursts or migration. journal/order-path-limits.md lists the rejected variants.
//
// tools/order_path_floor.sh builds and runs it.
// Usage: order_path_floor [SECONDS]   The replicas write their logs in the working directory.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NANOS 1000000000LL
enum { CLIENT, GATEWAY, PARTITION, JOURNAL, ROLE_COUNT };
enum { SENT, GATEWAY_READ, PARTITION_READ, COMMITTED, RESULT_READ, RELEASED, ACK_READ, POINT_COUNT };
enum { CLIENT_COUNT = 8, SHARD_COUNT = 8, PARTITION_COUNT = 5, REPLICA_COUNT = 3, MAX_THREAD_COUNT = 8 };
enum { SESSION_COUNT = 6000, PAIRS_PER_SESSION = 4, SOURCE_COUNT = SESSION_COUNT * PAIRS_PER_SESSION, PAIR_COUNT = 40 };
enum { HOT_PAIR_PER_SECOND = 200000, OTHER_PAIR_PER_SECOND = 3000, MATCH_NANOS = 300, ENTRY_BYTES = 24 };
enum { LOG_BYTES = 16 << 20, WINDOW_COUNT = 1 << 18, MAX_SECONDS = 60, BUCKET_COUNT = 200000, BUCKET_NANOS = 5000 };
// CLIENT_TIMER_NANOS is the minimum sleep of the load generator of release 0.5.0.
enum { IDLE_TIMEOUT_NANOS = 100000000, CLIENT_TIMER_NANOS = 200000 };

// 64 bytes. offsets has the time from intended_nanos to each point.
typedef struct {
    int64_t intended_nanos;
    int32_t session, sequence, offsets[POINT_COUNT];
    uint8_t partition, shard, is_hot, padding[17];
} Command;
typedef struct {
    int fd, is_client, is_dirty, is_journal, partial_length, next_sequence, held_capacity, held_count;
    size_t output_length, output_capacity;
    int64_t byte_count;  // On a replica, the received bytes; on a partition's link to a replica, the durable bytes.
    char *output, partial[sizeof(Command)];
    Command *held;
} Link;
typedef struct {
    int role, index, epoll_fd, dirty_count;
    Link **dirty, *peers[MAX_THREAD_COUNT], *journals[REPLICA_COUNT];
    pthread_t thread;
    int64_t sync_count, sync_nanos, hot_count, command_count, offset_sums[POINT_COUNT];
    int32_t (*buckets)[BUCKET_COUNT];
    Command *window;
    int64_t appended_count, committed_count, unwritten_bytes;
    char input[1 << 18];
} Node;

static const int node_counts[ROLE_COUNT] = {CLIENT_COUNT, SHARD_COUNT, PARTITION_COUNT, REPLICA_COUNT};
static Node *nodes[ROLE_COUNT][MAX_THREAD_COUNT];
static Link *client_links[SESSION_COUNT], *gateway_links[SESSION_COUNT];
static double source_rates[SOURCE_COUNT];  // A source is one pair of one session.
static int client_indexes[SESSION_COUNT], listen_fd, seconds = 10;
static int64_t start_nanos, end_nanos;

static void require_success(int succeeded, const char *operation) {
    if (!succeeded) {
        fprintf(stderr, "order_path_floor: failed: operation=%s, lastError=%s\n", operation, strerror(errno));
        exit(1);
    }
}

static int64_t read_clock(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * SECOND_NANOS + now.tv_nsec;
}

static int64_t get_nanos(void) { return read_clock(CLOCK_MONOTONIC); }
static int is_measured(int64_t nanos) { return nanos >= start_nanos && nanos < end_nanos; }
static void spin_until(int64_t nanos) { while (get_nanos() < nanos) {} }
static void record_point(Command *command, int point, int64_t nanos) { command->offsets[point] = nanos - command->intended_nanos; }

static void sleep_until(int64_t nanos) {
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){nanos / SECOND_NANOS, nanos % SECOND_NANOS}, NULL);
}

static int open_socket(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    return fd;
}

static Link *create_link(Node *node, int fd) {
    int enabled = 1;
    require_success(fd >= 0, "accept");
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    Link *link = calloc(1, sizeof(Link));
    link->fd = fd;
    require_success(epoll_ctl(node->epoll_fd, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.ptr = link}}) == 0, "epoll_ctl");
    return link;
}

static void connect_nodes(Node *first, Link **first_link, Node *second, Link **second_link) {
    struct sockaddr_in address;
    socklen_t length = sizeof address;
    getsockname(listen_fd, (struct sockaddr *)&address, &length);
    int fd = open_socket();
    setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    require_success(connect(fd, (struct sockaddr *)&address, length) == 0, "connect");
    *first_link = create_link(first, fd);
    *second_link = create_link(second, accept(listen_fd, NULL, NULL));
}

static void append_output(Node *node, Link *link, const void *bytes, size_t length) {
    if (link->output_length + length > link->output_capacity) {
        link->output = realloc(link->output, link->output_capacity = 2 * (link->output_length + length) + 128);
    }
    memcpy(link->output + link->output_length, bytes, length);
    link->output_length += length;
    if (!link->is_dirty) node->dirty[node->dirty_count++] = link;
    link->is_dirty = 1;
}

// Writes the internal links first, as Beacon does.
static void flush_links(Node *node) {
    for (int is_client = 0; is_client <= 1; is_client++) {
        for (int index = 0; index < node->dirty_count; index++) {
            Link *link = node->dirty[index];
            if (link->is_client != is_client) continue;
            ssize_t length = send(link->fd, link->output, link->output_length, MSG_DONTWAIT | MSG_NOSIGNAL);
            if (length > 0) memmove(link->output, link->output + length, link->output_length -= length);
        }
    }
    int remaining_count = 0;
    for (int index = 0; index < node->dirty_count; index++) {
        Link *link = node->dirty[index];
        if ((link->is_dirty = link->output_length > 0)) node->dirty[remaining_count++] = link;
    }
    node->dirty_count = remaining_count;
}

// Sends a session's results in submission order.
static void release_results(Node *node, Command *command, int64_t now_nanos) {
    Link *link = gateway_links[command->session];
    require_success(command->sequence - link->next_sequence < link->held_capacity, "hold a result within held_capacity");
    if (command->sequence != link->next_sequence) {
        link->held[command->sequence % link->held_capacity] = *command;
        link->held_count++;
        return;
    }
    for (;; link->held_count--) {
        record_point(command, RELEASED, now_nanos);
        append_output(node, link, command, sizeof *command);
        command = &link->held[++link->next_sequence % link->held_capacity];
        if (link->held_count == 0 || command->sequence != link->next_sequence) return;
    }
}

static void record_ack(Node *node, Command *command, int64_t now_nanos) {
    record_point(command, ACK_READ, now_nanos);
    node->command_count++;
    if (!command->is_hot) return;
    int64_t bucket = (now_nanos - command->intended_nanos) / BUCKET_NANOS;
    node->buckets[(command->intended_nanos - start_nanos) / SECOND_NANOS][bucket < BUCKET_COUNT ? bucket : BUCKET_COUNT - 1]++;
    node->hot_count++;
    for (int point = 0; point < POINT_COUNT; point++) node->offset_sums[point] += command->offsets[point];
}

static void handle_command(Node *node, Link *link, Command *command, int64_t now_nanos) {
    if (node->role == CLIENT && is_measured(command->intended_nanos)) {
        record_ack(node, command, now_nanos);
    } else if (node->role == GATEWAY && link->is_client) {
        record_point(command, GATEWAY_READ, now_nanos);
        command->shard = node->index;
        append_output(node, node->peers[command->partition], command, sizeof *command);
    } else if (node->role == GATEWAY) {
        record_point(command, RESULT_READ, now_nanos);
        release_results(node, command, now_nanos);
    } else if (node->role == PARTITION) {
        record_point(command, PARTITION_READ, now_nanos);
        require_success(node->appended_count - node->committed_count < WINDOW_COUNT, "append within WINDOW_COUNT");
        node->window[node->appended_count++ % WINDOW_COUNT] = *command;
        for (int index = 0; index < REPLICA_COUNT; index++) append_output(node, node->journals[index], command, ENTRY_BYTES);
    }
}

static void handle_input(Node *node, Link *link, const char *input, size_t length) {
    int64_t now_nanos = get_nanos();
    if (node->role == JOURNAL) {
        link->byte_count += length;
        node->unwritten_bytes += length;
        return;
    }
    size_t record_length = link->is_journal ? sizeof(int64_t) : sizeof(Command);
    while (length > 0) {
        size_t copy_length = record_length - link->partial_length < length ? record_length - link->partial_length : length;
        memcpy(link->partial + link->partial_length, input, copy_length);
        input += copy_length, length -= copy_length;
        if ((link->partial_length += copy_length) < (int)record_length) return;
        link->partial_length = 0;
        Command command;
        memcpy(link->is_journal ? (void *)&link->byte_count : &command, link->partial, record_length);
        if (!link->is_journal) handle_command(node, link, &command, now_nanos);
    }
}

static void read_links(Node *node, int64_t timeout_nanos) {
    struct epoll_event events[1024];
    int event_count = epoll_pwait2(node->epoll_fd, events, 1024, &(struct timespec){0, timeout_nanos < 0 ? 0 : timeout_nanos}, NULL);
    for (int index = 0; index < event_count; index++) {
        Link *link = events[index].data.ptr;
        ssize_t length = recv(link->fd, node->input, sizeof node->input, MSG_DONTWAIT);
        if (length > 0) handle_input(node, link, node->input, length);
    }
}

static void *run_client(void *argument) {
    Node *node = argument;
    int source_count = 0, *sources = malloc(SOURCE_COUNT * sizeof(int));
    double total_rate = 0, *cumulative_rates = malloc(SOURCE_COUNT * sizeof(double));
    for (int source = 0; source < SOURCE_COUNT; source++) {
        if (client_indexes[source / PAIRS_PER_SESSION] != node->index) continue;
        sources[source_count] = source;
        cumulative_rates[source_count++] = total_rate += source_rates[source];
    }
    unsigned short seed[3] = {node->index, start_nanos >> 10, 7};
    for (int64_t next_nanos = start_nanos - SECOND_NANOS / 2, timer_nanos = 0;;) {
        int64_t now_nanos = get_nanos();
        for (; next_nanos <= now_nanos && next_nanos < end_nanos; next_nanos -= log(1 - erand48(seed)) / total_rate * 1e9) {
            double value = erand48(seed) * total_rate;
            int low = 0, high = source_count - 1;
            while (low < high) {
                int middle = (low + high) / 2;
                if (cumulative_rates[middle] < value) low = middle + 1; else high = middle;
            }
            int pair = sources[low] % PAIR_COUNT, session = sources[low] / PAIRS_PER_SESSION;
            Command command = {next_nanos, session, client_links[session]->next_sequence++, .is_hot = pair == 0};
            command.partition = pair == 0 ? 0 : 1 + pair % (PARTITION_COUNT - 1);
            record_point(&command, SENT, now_nanos);
            append_output(node, client_links[session], &command, sizeof command);
        }
        flush_links(node);
        if (timer_nanos <= now_nanos) timer_nanos = now_nanos + CLIENT_TIMER_NANOS;
        read_links(node, timer_nanos - get_nanos());
    }
    return NULL;
}

static void *run_gateway(void *argument) {
    for (Node *node = argument;; flush_links(node)) read_links(node, node->dirty_count ? 100000 : IDLE_TIMEOUT_NANOS);
    return NULL;
}

static int64_t find_quorum_count(const Node *node) {
    int64_t first = node->journals[0]->byte_count, second = node->journals[1]->byte_count, third = node->journals[2]->byte_count;
    int64_t low = first < second ? first : second, high = first + second - low;
    return (third < low ? low : third > high ? high : third) / ENTRY_BYTES;
}

static void *run_partition(void *argument) {
    Node *node = argument;
    node->window = malloc(WINDOW_COUNT * sizeof(Command));
    memset(node->window, 1, WINDOW_COUNT * sizeof(Command));
    for (;;) {
        read_links(node, IDLE_TIMEOUT_NANOS);
        int64_t quorum_count = find_quorum_count(node), now_nanos = get_nanos();
        flush_links(node);
        spin_until(get_nanos() + MATCH_NANOS * (quorum_count - node->committed_count));
        for (; node->committed_count < quorum_count; node->committed_count++) {
            Command *command = &node->window[node->committed_count % WINDOW_COUNT];
            record_point(command, COMMITTED, now_nanos);
            append_output(node, node->peers[command->shard], command, sizeof *command);
        }
        flush_links(node);
    }
    return NULL;
}

static void *run_journal(void *argument) {
    Node *node = argument;
    char path[64], *bytes = aligned_alloc(4096, LOG_BYTES);
    memset(bytes, 1, LOG_BYTES);
    snprintf(path, sizeof path, "order_path_floor-%d.log", node->index);
    int fd = open(path, O_CREAT | O_RDWR, 0600);
    require_success(fd >= 0, "open");
    // A sync of blocks that were written before needs no metadata.
    for (off_t offset = 0; offset < LOG_BYTES; offset += 1 << 18) require_success(pwrite(fd, bytes, 1 << 18, offset) == 1 << 18, "pwrite");
    fsync(fd);
    unlink(path);
    int64_t acknowledged_counts[PARTITION_COUNT] = {0};
    for (off_t position = 0;; flush_links(node)) {
        read_links(node, IDLE_TIMEOUT_NANOS);
        ssize_t length = node->unwritten_bytes;
        if (length == 0) continue;
        int64_t write_nanos = get_nanos();
        if (position + length > LOG_BYTES) position = 0;
        require_success(pwrite(fd, bytes, length, position) == length && fdatasync(fd) == 0, "pwrite and fdatasync");
        position += length, node->unwritten_bytes = 0;
        if (is_measured(write_nanos)) node->sync_count++, node->sync_nanos += get_nanos() - write_nanos;
        for (int index = 0; index < PARTITION_COUNT; index++) {
            if (node->peers[index]->byte_count == acknowledged_counts[index]) continue;
            acknowledged_counts[index] = node->peers[index]->byte_count;
            append_output(node, node->peers[index], &acknowledged_counts[index], sizeof(int64_t));
        }
    }
    return NULL;
}

static void create_nodes(void) {
    listen_fd = open_socket();
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    require_success(bind(listen_fd, (struct sockaddr *)&address, sizeof address) == 0 && listen(listen_fd, 16) == 0, "listen");
    for (int role = 0; role < ROLE_COUNT; role++) {
        for (int index = 0; index < node_counts[role]; index++) {
            Node *node = nodes[role][index] = calloc(1, sizeof(Node));
            node->role = role, node->index = index, node->epoll_fd = epoll_create1(0);
            node->dirty = calloc(SESSION_COUNT + 64, sizeof(Link *));
            if (role == CLIENT) explicit_bzero(node->buckets = malloc(seconds * sizeof *node->buckets), seconds * sizeof *node->buckets);
        }
    }
    for (int index = 0; index < PARTITION_COUNT; index++) {
        Node *partition = nodes[PARTITION][index];
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            connect_nodes(nodes[GATEWAY][shard], &nodes[GATEWAY][shard]->peers[index], partition, &partition->peers[shard]);
        }
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            connect_nodes(partition, &partition->journals[replica], nodes[JOURNAL][replica], &nodes[JOURNAL][replica]->peers[index]);
            partition->journals[replica]->is_journal = 1;
        }
    }
}

// Each pair's rate is divided among its sessions by a Zipf weight. Sessions go to the least loaded client thread.
static void create_sessions(void) {
    double pair_weights[PAIR_COUNT] = {0}, client_rates[CLIENT_COUNT] = {0};
    for (int source = 0; source < SOURCE_COUNT; source++) {
        pair_weights[source % PAIR_COUNT] += source_rates[source] = pow(source / PAIRS_PER_SESSION + 1, -0.8);
    }
    for (int session = 0; session < SESSION_COUNT; session++) {
        double rate = 0;
        for (int source = PAIRS_PER_SESSION * session; source < PAIRS_PER_SESSION * (session + 1); source++) {
            int pair = source % PAIR_COUNT;
            rate += source_rates[source] *= (pair ? OTHER_PAIR_PER_SECOND : HOT_PAIR_PER_SECOND) / pair_weights[pair];
        }
        int client = 0;
        for (int index = 1; index < CLIENT_COUNT; index++) client = client_rates[index] < client_rates[client] ? index : client;
        client_rates[client_indexes[session] = client] += rate < 5000 ? rate : 5000 + rate / 4;
        Node *shard = nodes[GATEWAY][(session + session / 10) % SHARD_COUNT];
        connect_nodes(nodes[CLIENT][client], &client_links[session], shard, &gateway_links[session]);
        client_links[session]->is_client = gateway_links[session]->is_client = 1;
        gateway_links[session]->held = calloc(gateway_links[session]->held_capacity = 64 + rate, sizeof(Command));
    }
}

static double find_percentile_millis(int first_second, int end_second, double fraction) {
    static int64_t counts[BUCKET_COUNT];
    int64_t total_count = 0, count = 0;
    memset(counts, 0, sizeof counts);
    for (int client = 0; client < CLIENT_COUNT; client++)
        for (int second = first_second; second < end_second; second++)
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) counts[bucket] += nodes[CLIENT][client]->buckets[second][bucket];
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) total_count += counts[bucket];
    int bucket = 0;
    while (bucket < BUCKET_COUNT - 1 && (count += counts[bucket]) < fraction * total_count) bucket++;
    return (bucket + 0.5) * BUCKET_NANOS / 1e6;
}

static int64_t read_steal_ticks(void) {
    long long ticks = 0;
    FILE *file = fopen("/proc/stat", "r");
    require_success(file && fscanf(file, "cpu %*d %*d %*d %*d %*d %*d %*d %lld", &ticks) == 1, "read /proc/stat");
    fclose(file);
    return ticks;
}

// Latencies are the hot pair's. cores excludes the clients. hop_micros has the mean time before each point.
static void print_results(const double *cores, double steal_percent) {
    double worst_millis = 0, hot_count = 0, command_count = 0, offset_sums[POINT_COUNT] = {0};
    for (int second = 0; second < seconds; second++) worst_millis = fmax(worst_millis, find_percentile_millis(second, second + 1, 0.99));
    for (int index = 0; index < CLIENT_COUNT; index++) {
        hot_count += nodes[CLIENT][index]->hot_count, command_count += nodes[CLIENT][index]->command_count;
        for (int point = 0; point < POINT_COUNT; point++) offset_sums[point] += nodes[CLIENT][index]->offset_sums[point];
    }
    printf("p50=%.2f worst_second_p99=%.1f cores=%.1f steal%%=%.1f per_second=%.0f ", find_percentile_millis(0, seconds, 0.5), worst_millis,
           cores[GATEWAY] + cores[PARTITION] + cores[JOURNAL], steal_percent, command_count / seconds);
    printf("client/gateway/partition/journal_cores=%.1f/%.1f/%.1f/%.1f sync_micros=%.0f hop_micros=", cores[CLIENT], cores[GATEWAY],
           cores[PARTITION], cores[JOURNAL], nodes[JOURNAL][0]->sync_nanos / 1e3 / nodes[JOURNAL][0]->sync_count);
    for (int point = 0; point < POINT_COUNT; point++) {
        printf("%s%.0f", point ? "/" : "", (offset_sums[point] - (point ? offset_sums[point - 1] : 0)) / hot_count / 1e3);
    }
    printf("\n");
    fflush(stdout);
}

int main(int argument_count, char **arguments) {
    if (argument_count > 1) seconds = atoi(arguments[1]);
    if (argument_count > 2 || seconds < 1 || seconds > MAX_SECONDS) {
        fprintf(stderr, "usage: order_path_floor [SECONDS], with SECONDS from 1 to %d\n", MAX_SECONDS);
        return 2;
    }
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    create_nodes();
    create_sessions();
    start_nanos = get_nanos() + SECOND_NANOS * 8 / 10, end_nanos = start_nanos + seconds * SECOND_NANOS;
    void *(*run_functions[ROLE_COUNT])(void *) = {run_client, run_gateway, run_partition, run_journal};
    for (int role = 0; role < ROLE_COUNT; role++)
        for (int index = 0; index < node_counts[role]; index++) pthread_create(&nodes[role][index]->thread, NULL, run_functions[role], nodes[role][index]);
    double cores[ROLE_COUNT] = {0}, steal_percent = 0;
    for (int sign = -1; sign <= 1; sign += 2) {
        sleep_until(sign < 0 ? start_nanos : end_nanos);
        steal_percent += sign * 100.0 * read_steal_ticks() / sysconf(_SC_CLK_TCK) / seconds / sysconf(_SC_NPROCESSORS_ONLN);
        for (int role = 0; role < ROLE_COUNT; role++) {
            for (int index = 0; index < node_counts[role]; index++) {
                clockid_t clock;
                pthread_getcpuclockid(nodes[role][index]->thread, &clock);
                cores[role] += sign * read_clock(clock) / 1e9 / seconds;
            }
        }
    }
    sleep_until(end_nanos + SECOND_NANOS);
    print_results(cores, steal_percent);
    _exit(0);
}
