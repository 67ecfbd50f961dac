// Measures the latency that a set of Linux machines gives to Beacon's message pattern, without any Beacon code:
// gateway -> partition -> fdatasync on 2 of 3 journal nodes -> partition -> gateway, over TCP, with open-loop Poisson
// arrivals. It has no clients, matching, feeds, ordering of acks or hot pair. See docs/deployment.md.
//
// Build: cc -O2 -pthread -o network_floor network_floor.c -lm
// Run on each machine: network_floor ROLE INDEX GATEWAY_COUNT PARTITION_HOSTS JOURNAL_HOSTS START_EPOCH_SECONDS STEP...
// The hosts are comma-separated. A STEP is SECONDS:COMMANDS_PER_SECOND:WRITE_INTERVAL_MICROS:THREADS_PER_GATEWAY.
// A journal node writes network_floor.log in its working directory. A gateway prints one line per step: the STEP, the
// count of unanswered commands, and MILLISECONDS=COUNT for each latency. The first second of a step is not measured.
// Lines that start with # follow: "#second STEP SECOND" with the same counts for each second, and "#worst_second STEP"
// with this gateway's worst second. deploy/benchmark/summarize_floor.py merges the output of all gateways.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

#define PORT "9200"
#define SECOND_NANOS 1000000000LL
#define DRAIN_NANOS (2 * SECOND_NANOS)
enum { MAX_HOST_COUNT = 256, MAX_STEP_COUNT = 64, MAX_THREAD_COUNT = 4, MAX_LATENCY_MILLIS = 2000, REPLICA_COUNT = 3 };
enum { MAX_SECOND_COUNT = 600 };
enum { BUFFER_BYTES = 4 << 20, LOG_BYTES = 64 << 20, MAX_UNCOMMITTED_COUNT = 1 << 20 };

// About the size of a compressed command or outcome.
typedef struct { int64_t intended_nanos; char padding[32]; } Record;
typedef struct { int fd; size_t input_length, output_length; int64_t count; char *input, *output; } Link;
typedef struct { const char *text; int64_t start_nanos, end_nanos, interval_nanos; int per_second, thread_count; } Step;

static char *partition_hosts[MAX_HOST_COUNT], *journal_hosts[MAX_HOST_COUNT];
static int node_index, gateway_count, partition_count, journal_count, step_count;
static Step steps[MAX_STEP_COUNT];
// Indexed by the second of the intended send time.
static atomic_long sent_counts[MAX_SECOND_COUNT], latency_counts[MAX_SECOND_COUNT][MAX_LATENCY_MILLIS + 1];

static void require_success(int succeeded, const char *operation) {
    if (!succeeded) {
        fprintf(stderr, "network_floor: failed: operation=%s, lastError=%s\n", operation, strerror(errno));
        exit(1);
    }
}

static int64_t get_nanos(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec * SECOND_NANOS + now.tv_nsec;
}

static int is_running(void) { return get_nanos() < steps[step_count - 1].end_nanos + DRAIN_NANOS; }

static int find_step_index(int64_t nanos) {
    int index = 0;
    while (index < step_count - 1 && nanos >= steps[index].end_nanos) index++;
    return index;
}

static Link *register_link(int epoll_fd, int fd) {
    int enabled = 1;
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    fcntl(fd, F_SETFL, O_NONBLOCK);
    Link *link = malloc(sizeof *link);
    *link = (Link){.fd = fd, .input = malloc(BUFFER_BYTES), .output = malloc(BUFFER_BYTES)};
    epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.ptr = link}});
    return link;
}

static struct addrinfo *resolve_host(const char *host) {
    struct addrinfo *address, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    require_success(getaddrinfo(host, PORT, &hints, &address) == 0, host);
    return address;
}

static Link *connect_link(int epoll_fd, const char *host) {
    struct addrinfo *address = resolve_host(host);
    for (;; usleep(100000)) {
        int fd = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(fd, address->ai_addr, address->ai_addrlen) == 0) return register_link(epoll_fd, fd);
        require_success(get_nanos() < steps[0].start_nanos, "connect before START_EPOCH_SECONDS");
        close(fd);
    }
}

static int open_listener(const char *host) {
    struct addrinfo *address = resolve_host(host);
    int enabled = 1, fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    require_success(bind(fd, address->ai_addr, address->ai_addrlen) == 0 && listen(fd, 1024) == 0, "listen");
    return fd;
}

static void append_bytes(Link *link, const void *bytes, size_t length) {
    require_success(link->output_length + length <= BUFFER_BYTES, "append within BUFFER_BYTES");
    memcpy(link->output + link->output_length, bytes, length);
    link->output_length += length;
}

static void flush_links(Link **links, int link_count) {
    for (int index = 0; index < link_count; index++) {
        Link *link = links[index];
        ssize_t length = link->output_length ? send(link->fd, link->output, link->output_length, MSG_NOSIGNAL) : 0;
        if (length > 0) memmove(link->output, link->output + length, link->output_length -= length);
    }
}

// Waits for input until deadline_nanos, and passes each complete record to on_record.
static void read_records(int epoll_fd, int64_t deadline_nanos, void (*on_record)(Link *, const Record *)) {
    struct epoll_event events[MAX_HOST_COUNT];
    int64_t wait_nanos = deadline_nanos - get_nanos();
    struct timespec timeout = {0, wait_nanos < 0 ? 0 : wait_nanos % SECOND_NANOS};
    int event_count = epoll_pwait2(epoll_fd, events, MAX_HOST_COUNT, &timeout, NULL);
    for (int index = 0; index < event_count; index++) {
        Link *link = events[index].data.ptr;
        ssize_t length = read(link->fd, link->input + link->input_length, BUFFER_BYTES - link->input_length);
        if (length <= 0) {
            if (length == 0 || errno != EAGAIN) epoll_ctl(epoll_fd, EPOLL_CTL_DEL, link->fd, NULL);
            continue;
        }
        size_t offset = 0;
        for (link->input_length += length; offset + sizeof(Record) <= link->input_length; offset += sizeof(Record)) {
            on_record(link, (Record *)(link->input + offset));
        }
        memmove(link->input, link->input + offset, link->input_length -= offset);
    }
}

static int get_second(int64_t nanos) { return (nanos - steps[0].start_nanos) / SECOND_NANOS; }

static void record_latency(Link *link, const Record *result) {
    int64_t millis = (get_nanos() - result->intended_nanos + 999999) / 1000000;
    latency_counts[get_second(result->intended_nanos)][millis < MAX_LATENCY_MILLIS ? millis : MAX_LATENCY_MILLIS]++;
}

static void *run_gateway_thread(void *argument) {
    int thread_index = (intptr_t)argument, epoll_fd = epoll_create1(0);
    unsigned short seed[] = {node_index, thread_index, get_nanos()};
    Link *links[MAX_HOST_COUNT];
    for (int index = 0; index < partition_count; index++) links[index] = connect_link(epoll_fd, partition_hosts[index]);
    for (int64_t arrival_nanos = steps[0].start_nanos, write_nanos = 0; is_running();) {
        read_records(epoll_fd, write_nanos, record_latency);
        int64_t now_nanos = get_nanos();
        if (now_nanos < write_nanos) continue;
        while (arrival_nanos <= now_nanos && arrival_nanos < steps[step_count - 1].end_nanos) {
            Step *step = &steps[find_step_index(arrival_nanos)];
            if (thread_index < step->thread_count) {
                append_bytes(links[nrand48(seed) % partition_count], &(Record){arrival_nanos}, sizeof(Record));
                sent_counts[get_second(arrival_nanos)]++;
            }
            arrival_nanos -= (int64_t)(log(1 - erand48(seed)) * 1e9 * gateway_count * step->thread_count / step->per_second);
        }
        flush_links(links, partition_count);
        write_nanos = now_nanos + steps[find_step_index(now_nanos)].interval_nanos;
    }
    return NULL;
}

static void print_counts(int first_second, int end_second) {
    long unanswered_count = 0, counts[MAX_LATENCY_MILLIS + 1] = {0};
    for (int second = first_second; second < end_second; second++) {
        unanswered_count += sent_counts[second];
        for (int millis = 0; millis <= MAX_LATENCY_MILLIS; millis++) {
            counts[millis] += latency_counts[second][millis];
            unanswered_count -= latency_counts[second][millis];
        }
    }
    printf(" %ld", unanswered_count);
    for (int millis = 0; millis <= MAX_LATENCY_MILLIS; millis++) {
        if (counts[millis]) printf(" %d=%ld", millis, counts[millis]);
    }
    printf("\n");
}

// An unanswered command counts as MAX_LATENCY_MILLIS.
static int find_p99_millis(int second) {
    int millis = 0;
    for (long count = 0; millis < MAX_LATENCY_MILLIS && (count += latency_counts[second][millis]) < 0.99 * sent_counts[second];) millis++;
    return millis;
}

static void print_seconds(const Step *step) {
    int worst_second = get_second(step->start_nanos) + 1;
    for (int second = worst_second; second < get_second(step->end_nanos); second++) {
        printf("#second %s %d", step->text, second);
        print_counts(second, second + 1);
        if (find_p99_millis(second) > find_p99_millis(worst_second)) worst_second = second;
    }
    printf("#worst_second %s second=%d p99_ms=%d\n", step->text, worst_second, find_p99_millis(worst_second));
}

static void run_gateway(void) {
    pthread_t threads[MAX_THREAD_COUNT];
    for (intptr_t index = 0; index < MAX_THREAD_COUNT; index++) {
        pthread_create(&threads[index], NULL, run_gateway_thread, (void *)index);
    }
    for (int index = 0; index < MAX_THREAD_COUNT; index++) pthread_join(threads[index], NULL);
    for (int index = 0; index < step_count; index++) {
        printf("%s", steps[index].text);
        print_counts(get_second(steps[index].start_nanos) + 1, get_second(steps[index].end_nanos));
    }
    for (int index = 0; index < step_count; index++) print_seconds(&steps[index]);
}

static struct { Link *gateway; Record record; } uncommitted[MAX_UNCOMMITTED_COUNT];
static Link *replicas[REPLICA_COUNT];
static int64_t appended_count, committed_count;

// A replica's acknowledgement carries its count of durable records in place of a time.
static void handle_partition_input(Link *link, const Record *record) {
    if (link == replicas[0] || link == replicas[1] || link == replicas[2]) {
        link->count = record->intended_nanos;
        return;
    }
    require_success(appended_count - committed_count < MAX_UNCOMMITTED_COUNT, "append within MAX_UNCOMMITTED_COUNT");
    uncommitted[appended_count % MAX_UNCOMMITTED_COUNT].gateway = link;
    uncommitted[appended_count++ % MAX_UNCOMMITTED_COUNT].record = *record;
    for (int index = 0; index < REPLICA_COUNT; index++) append_bytes(replicas[index], record, sizeof *record);
}

static int is_durable(int64_t count) {
    return (replicas[0]->count > count) + (replicas[1]->count > count) + (replicas[2]->count > count) >= 2;
}

static void run_partition(void) {
    int epoll_fd = epoll_create1(0), listener_fd = open_listener(partition_hosts[node_index]);
    int link_count = gateway_count * MAX_THREAD_COUNT, group_index = node_index % (journal_count / REPLICA_COUNT);
    Link *gateways[MAX_HOST_COUNT * MAX_THREAD_COUNT];
    for (int index = 0; index < REPLICA_COUNT; index++) {
        replicas[index] = connect_link(epoll_fd, journal_hosts[group_index * REPLICA_COUNT + index]);
    }
    for (int index = 0; index < link_count; index++) gateways[index] = register_link(epoll_fd, accept(listener_fd, NULL, NULL));
    for (int64_t append_nanos = 0, write_nanos = 0; is_running();) {
        read_records(epoll_fd, append_nanos < write_nanos ? append_nanos : write_nanos, handle_partition_input);
        for (; is_durable(committed_count); committed_count++) {
            int index = committed_count % MAX_UNCOMMITTED_COUNT;
            append_bytes(uncommitted[index].gateway, &uncommitted[index].record, sizeof(Record));
        }
        int64_t now_nanos = get_nanos(), interval_nanos = steps[find_step_index(now_nanos)].interval_nanos;
        if (now_nanos >= append_nanos) {
            flush_links(replicas, REPLICA_COUNT);
            append_nanos = now_nanos + interval_nanos / 8;
        }
        if (now_nanos >= write_nanos) {
            flush_links(gateways, link_count);
            write_nanos = now_nanos + interval_nanos;
        }
    }
}

static Record batch[LOG_BYTES / 2 / sizeof(Record)];
static size_t batch_count;

static void add_to_batch(Link *link, const Record *record) {
    require_success(batch_count < sizeof batch / sizeof *batch, "append within the batch capacity");
    batch[batch_count++] = *record;
    link->count++;
}

static void run_journal(void) {
    int epoll_fd = epoll_create1(0), listener_fd = open_listener(journal_hosts[node_index]), link_count = 0;
    int file_fd = open("network_floor.log", O_CREAT | O_WRONLY, 0600);
    // A sync of blocks that were written before needs no metadata.
    for (off_t offset = 0; offset < LOG_BYTES; offset += 4096) {
        require_success(pwrite(file_fd, batch, 4096, offset) > 0, "write network_floor.log");
    }
    fsync(file_fd);
    Link *links[MAX_HOST_COUNT];
    int64_t acknowledged_counts[MAX_HOST_COUNT] = {0};
    for (int index = node_index / REPLICA_COUNT; index < partition_count; index += journal_count / REPLICA_COUNT) {
        links[link_count++] = register_link(epoll_fd, accept(listener_fd, NULL, NULL));
    }
    for (off_t offset = 0; is_running(); batch_count = 0) {
        read_records(epoll_fd, get_nanos() + SECOND_NANOS / 10, add_to_batch);
        ssize_t length = batch_count * sizeof(Record);
        require_success(pwrite(file_fd, batch, length, offset) == length && fdatasync(file_fd) == 0, "sync network_floor.log");
        offset = (offset + length) % (LOG_BYTES / 2);
        for (int index = 0; index < link_count; index++) {
            if (links[index]->count > acknowledged_counts[index]) {
                append_bytes(links[index], &(Record){acknowledged_counts[index] = links[index]->count}, sizeof(Record));
            }
        }
        flush_links(links, link_count);
    }
    unlink("network_floor.log");
}

static int split_hosts(char *list, char **hosts) {
    int count = 0;
    for (char *host = strtok(list, ","); host && count < MAX_HOST_COUNT; host = strtok(NULL, ",")) hosts[count++] = host;
    return count;
}

int main(int argument_count, char **arguments) {
    step_count = argument_count - 7;
    require_success(step_count > 0 && step_count <= MAX_STEP_COUNT, "parse the arguments; see the head of network_floor.c");
    node_index = atoi(arguments[2]);
    gateway_count = atoi(arguments[3]);
    partition_count = split_hosts(arguments[4], partition_hosts);
    journal_count = split_hosts(arguments[5], journal_hosts);
    require_success(gateway_count > 0 && gateway_count <= MAX_HOST_COUNT && partition_count > 0, "parse the node counts");
    require_success(journal_count > 0 && journal_count % REPLICA_COUNT == 0, "parse JOURNAL_HOSTS as groups of 3");
    for (int index = 0, seconds, micros; index < step_count; index++) {
        Step *step = &steps[index];
        step->text = arguments[7 + index];
        int field_count = sscanf(step->text, "%d:%d:%d:%d", &seconds, &step->per_second, &micros, &step->thread_count);
        require_success(field_count == 4 && step->per_second > 0 && step->thread_count > 0 && step->thread_count <= MAX_THREAD_COUNT, step->text);
        step->start_nanos = index ? step[-1].end_nanos : atoll(arguments[6]) * SECOND_NANOS;
        step->end_nanos = step->start_nanos + seconds * SECOND_NANOS;
        step->interval_nanos = micros * 1000LL;
        require_success(seconds >= 2 && get_second(step->end_nanos) <= MAX_SECOND_COUNT, "check SECONDS: at least 2 each and 600 in all");
    }
    if (strcmp(arguments[1], "gateway") == 0) run_gateway();
    else if (strcmp(arguments[1], "partition") == 0 && node_index < partition_count) run_partition();
    else if (strcmp(arguments[1], "journal") == 0 && node_index < journal_count) run_journal();
    else require_success(0, "parse ROLE and INDEX");
    return 0;
}
