/* Forwards IPv4 packets between one TUN device in each namespace, as home links would.
 * The last byte of the destination address is the index of the destination namespace. A host's packets pass its modem,
 * which has a rate and a FIFO buffer, and are then lost at random or delayed. Jitter keeps a pair's packets in order.
 * The destination's downlink has a rate and a buffer too.
 * The round trips of the hosts are spread evenly over a range, and that of a pair is the mean of the two. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU_BYTES = 1500, MAX_HOST_COUNT = 254, READ_BATCH_SIZE = 32, SLOTS_PER_SECOND = 2000, SLOT_COUNT = 32768 };
struct packet { struct packet *next; int length, has_passed_downlink; unsigned char data[MTU_BYTES]; };
static struct { struct packet *first, *last; } slots[SLOT_COUNT]; /* a timing wheel */
static double modem_free_times[256], downlink_free_times[256], arrival_times[256][256], round_trips[256];

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void schedule_packet(struct packet *packet, double due_time) {
    int slot = (long)(due_time * SLOTS_PER_SECOND) % SLOT_COUNT;
    packet->next = NULL;
    *(slots[slot].first ? &slots[slot].last->next : &slots[slot].first) = packet;
    slots[slot].last = packet;
}

static int open_tun_device(const char *prefix, int host_index) {
    char path[256];
    struct ifreq request = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(path, sizeof path, "/run/netns/%s%d", prefix, host_index);
    int namespace_fd = open(path, O_RDONLY), tun_fd = -1;
    if (namespace_fd < 0 || setns(namespace_fd, CLONE_NEWNET) ||
        (tun_fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK)) < 0 || ioctl(tun_fd, TUNSETIFF, &request)) {
        perror(path);
        exit(1);
    }
    close(namespace_fd);
    return tun_fd;
}

int main(int argc, char **argv) {
    int host_count = argc == 4 || argc == 10 ? atoi(argv[2]) : 0;
    if (host_count < 1 || host_count > MAX_HOST_COUNT) {
        fprintf(stderr, "usage: link_emulator NAMESPACE_PREFIX HOST_COUNT(1-254) RTT_MS"
                        " [MAX_RTT_MS JITTER_MS LOSS_PERCENT UPLOAD_MBPS BUFFER_MS DOWNLOAD_MBPS]\n");
        return 2;
    }
    double min_rtt = atof(argv[3]) / 1000, max_rtt = min_rtt, jitter = 0, loss = 0, rate = INFINITY, buffer = 1;
    double download_rate = INFINITY;
    if (argc == 10) {
        max_rtt = atof(argv[4]) / 1000, jitter = atof(argv[5]) / 1000, loss = atof(argv[6]) / 100;
        rate = atof(argv[7]) * 125000, buffer = atof(argv[8]) / 1000, download_rate = atof(argv[9]) * 125000;
    }
    int tun_fds[MAX_HOST_COUNT + 1], epoll_fd = epoll_create1(0);
    for (int index = 1; index <= host_count; index++) {
        tun_fds[index] = open_tun_device(argv[1], index);
        round_trips[index] = min_rtt + (max_rtt - min_rtt) * fmod(0.618034 * index, 1);
        struct epoll_event event = {.events = EPOLLIN, .data.u32 = index};
        epoll_ctl(epoll_fd, EPOLL_CTL_ADD, tun_fds[index], &event);
    }
    struct packet *packet = malloc(sizeof *packet);
    for (long next_slot = get_time() * SLOTS_PER_SECOND;;) {
        struct epoll_event events[MAX_HOST_COUNT];
        int event_count = epoll_wait(epoll_fd, events, MAX_HOST_COUNT, 1);
        double now = get_time();
        for (int index = 0; index < event_count; index++)
            for (int count = 0, source = events[index].data.u32; count < READ_BATCH_SIZE; count++) {
                packet->length = read(tun_fds[source], packet->data, MTU_BYTES);
                if (packet->length < 20) break;
                int target = packet->data[19];
                if (packet->data[0] >> 4 != 4 || target < 1 || target > host_count) continue;
                if (modem_free_times[source] > now + buffer) continue;
                modem_free_times[source] = fmax(modem_free_times[source], now) + packet->length / rate;
                if (drand48() < loss) continue;
                double delay = (round_trips[source] + round_trips[target]) / 4 + drand48() * jitter / 2;
                arrival_times[source][target] = fmax(arrival_times[source][target], modem_free_times[source] + delay);
                packet->has_passed_downlink = isinf(download_rate);
                schedule_packet(packet, arrival_times[source][target]);
                packet = malloc(sizeof *packet);
            }
        for (; next_slot < (long)(now * SLOTS_PER_SECOND); next_slot++)
            for (struct packet *due, **first = &slots[next_slot % SLOT_COUNT].first; (due = *first);) {
                double *free_time = &downlink_free_times[due->data[19]];
                *first = due->next;
                if (due->has_passed_downlink) {
                    if (write(tun_fds[due->data[19]], due->data, due->length) < 0) perror("write");
                } else if (*free_time <= now + buffer) {
                    due->has_passed_downlink = 1;
                    schedule_packet(due, *free_time = fmax(*free_time, now) + due->length / download_rate);
                    continue;
                }
                free(due);
            }
    }
}
