// Sends one router's IPFIX to a local port in real time, and prints the bytes of each link.
// Usage: send PORT RECORDS_PER_S SECONDS LINK_COUNT DOMAIN_COUNT RECORDS_PER_DATAGRAM SEED
#include <arpa/inet.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static const int FIELDS[][2] = {{8, 4}, {12, 4}, {7, 2},  {11, 2}, {4, 1},  {152, 8}, {153, 8},
                                {1, 8}, {2, 8},  {10, 4}, {14, 4}, {61, 1}, {136, 1}};
enum { FIELD_COUNT = 13, RECORD_BYTES = 55 };
static uint64_t random_state, link_bytes[1000];
static unsigned char message[65536], *cursor;

static uint64_t generate_random(void) {
    random_state ^= random_state << 13;
    random_state ^= random_state >> 7;
    return random_state ^= random_state << 17;
}

static void write_integer(uint64_t value, int length) {
    while (length--) *cursor++ = value >> (8 * length);
}

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// A fifth of the records are on the first four links. Each link exchanges traffic with four other interfaces.
static void write_record(int link_count, double now) {
    uint64_t key = generate_random(), value = generate_random();
    int link = key % link_count, is_inbound = key >> 16 & 1, core = 1 + (key >> 24) % 4;
    if ((key >> 20) % 5 == 0) link %= 4;
    uint32_t addresses[] = {0x0A000000 + (key >> 40), 0xC6330000 + (key >> 28) % 4096};
    int ports[] = {1024 + value % 60000, 1000 + (key >> 28) % 50}, interfaces[] = {core, 100 + link};
    uint64_t bytes = 1000 + (value >> 16) % 100000, end_ms = now * 1000 - 2000 - (value >> 36) % 1000;
    uint64_t values[] = {addresses[is_inbound], addresses[!is_inbound], ports[is_inbound], ports[!is_inbound], 6,
                         end_ms - (value >> 48) % 5000, end_ms, bytes, bytes / 700 + 1,
                         interfaces[is_inbound], interfaces[!is_inbound], 0, 1};
    for (int index = 0; index < FIELD_COUNT; index++) write_integer(values[index], FIELDS[index][1]);
    link_bytes[link] += bytes;
}

int main(int argc, char **argv) {
    if (argc != 8) return 2;
    double rate = atof(argv[2]), seconds = atof(argv[3]), start = get_time(), due = start;
    int link_count = atoi(argv[4]), domain_count = atoi(argv[5]), row_count = atoi(argv[6]);
    random_state = atoi(argv[7]) * 7919 + 88172645463325252ull;
    int sender = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, 0, {inet_addr("127.0.1.1")}};
    if (bind(sender, (void *)&address, sizeof address)) return 1;
    address = (struct sockaddr_in){AF_INET, htons(atoi(argv[1])), {inet_addr("127.0.0.1")}};
    uint32_t sequences[256] = {0};
    long template_times[256] = {0};
    for (long count = 0; count < rate * seconds;) {
        double now = get_time();
        if (due > now) {
            usleep(500);
            continue;
        }
        // A sender that is behind catches up at 1.25 times the rate.
        due = (due < now - 0.004 ? now - 0.004 : due) + row_count / rate * (count < (now - start - 0.01) * rate ? 0.8 : 1);
        int domain = generate_random() % domain_count;
        cursor = message + 16;
        if (now >= template_times[domain] + 10) {
            template_times[domain] = now;
            write_integer(2 << 16 | (8 + 4 * FIELD_COUNT), 4);
            write_integer(256 << 16 | FIELD_COUNT, 4);
            for (int index = 0; index < FIELD_COUNT; index++) write_integer(FIELDS[index][0] << 16 | FIELDS[index][1], 4);
        }
        write_integer(256 << 16 | (4 + row_count * RECORD_BYTES), 4);
        for (int index = 0; index < row_count; index++) write_record(link_count, now);
        int length = cursor - message;
        cursor = message;
        uint32_t header[] = {10 << 16 | length, now, sequences[domain], 256 + domain};
        for (int index = 0; index < 4; index++) write_integer(header[index], 4);
        sequences[domain] += row_count;
        count += row_count;
        sendto(sender, message, length, 0, (void *)&address, sizeof address);
    }
    for (int link = 0; link < link_count; link++) printf("%lu ", link_bytes[link]);
}
