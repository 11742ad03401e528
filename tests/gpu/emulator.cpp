/* A stand-in for the library of NVIDIA's driver, which runs the source of the GPU's kernels on the CPU.

   Each thread of a block is a coroutine. A warp runs alone from one barrier to the next, in alternating order, new
   memory holds NaN, and a background copy destroys its target at once but ends as late as it may. A missing barrier, wait or
   initialization therefore changes the results. The emulator cannot show a wrong idea of an instruction. */
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <ucontext.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#define INLINE static inline
#define KERNEL(name, resident_block_count) extern "C" void name(const Arguments a)
#define __device__
#define __forceinline__ inline
#define __shared__ static
#define REQUIRE(condition) ((condition) ? (void)0 : (fputs("the emulator requires " #condition "\n", stderr), abort()))

enum { WARP_SIZE = 32, BLOCK_SIZE = 256, MAX_SHARED_BYTES = 99 << 10 };
enum State { RUNNING, AT_WARP_OPERATION, AT_BARRIER, FINISHED };

struct Copy {
    char *target;
    const char *source;
    int group;
};

struct Thread {
    void *registers[5];
    State state;
    int exchange_count, group_count;
    std::vector<Copy> copies;
};

static struct { unsigned x, y, z; } threadIdx, blockIdx, gridDim;
static Thread threads[BLOCK_SIZE], scheduler;
static bool is_reversed; /* alternates between blocks and launches */
static size_t shared_byte_count;
alignas(128) static char dynamic_shared[MAX_SHARED_BYTES];

/* swapcontext makes a system call, and would take most of the time. */
__attribute__((noinline)) static void resume_thread(Thread &thread) { __builtin_longjmp(thread.registers, 1); }
__attribute__((noipa)) static void switch_thread(Thread &from, Thread &to) {
    if (!__builtin_setjmp(from.registers)) resume_thread(to);
}

INLINE void suspend_thread(State state) {
    threads[threadIdx.x].state = state;
    switch_thread(threads[threadIdx.x], scheduler);
}

INLINE int min(int a, int b) { return a < b ? a : b; }
INLINE int max(int a, int b) { return a > b ? a : b; }
INLINE uint32_t __float_as_uint(float value) { return __builtin_bit_cast(uint32_t, value); }
INLINE float __uint_as_float(uint32_t bits) { return __builtin_bit_cast(float, bits); }
INLINE void __syncthreads() { suspend_thread(AT_BARRIER); }

/* Returns the values of the warp's lanes. */
template <class Value>
INLINE const Value *gather_warp(Value value) {
    static Value values[2][WARP_SIZE];
    Value *buffer = values[threads[threadIdx.x].exchange_count++ % 2];
    buffer[threadIdx.x % WARP_SIZE] = value;
    suspend_thread(AT_WARP_OPERATION);
    return buffer;
}

INLINE float exchange_lanes(float value, int mask) {
    const float *values = gather_warp(value);
    return values[threadIdx.x % WARP_SIZE ^ mask];
}

INLINE void require_shared(const char *address) {
    REQUIRE((uintptr_t)address % 16 == 0 && address >= dynamic_shared && address < dynamic_shared + shared_byte_count);
}

INLINE void start_copy(char *shared, const char *global) {
    require_shared(shared), REQUIRE((uintptr_t)global % 16 == 0);
    memset(shared, 0x55, 16);
    threads[threadIdx.x].copies.push_back({shared, global, threads[threadIdx.x].group_count});
}

INLINE void commit_copies() { threads[threadIdx.x].group_count++; }

template <int PENDING_COUNT>
INLINE void wait_for_copies() {
    Thread &thread = threads[threadIdx.x];
    auto copy = thread.copies.begin();
    for (; copy != thread.copies.end() && copy->group < thread.group_count - PENDING_COUNT; copy++)
        memcpy(copy->target, copy->source, 16);
    thread.copies.erase(thread.copies.begin(), copy);
}

INLINE void load_fragments(uint32_t *words, const char *row) {
    require_shared(row);
    const char *const *rows = gather_warp(row);
    for (int index = 0, lane = threadIdx.x % WARP_SIZE; index < 4; index++)
        memcpy(words + index, rows[8 * index + lane / 4] + lane % 4 * 4, 4);
}

/* The layouts are those of mma.m16n8k32 in the manual of PTX. */
INLINE void multiply_fragments(int *sums, const uint32_t *left, const uint32_t *right) {
    static int8_t lefts[2][16][32], rights[2][8][32];
    const int side = threads[threadIdx.x].exchange_count++ % 2, group = threadIdx.x % WARP_SIZE / 4, member = threadIdx.x % 4;
    for (int word = 0; word < 4; word++) memcpy(&lefts[side][group + word % 2 * 8][word / 2 * 16 + 4 * member], left + word, 4);
    for (int word = 0; word < 2; word++) memcpy(&rights[side][group][16 * word + 4 * member], right + word, 4);
    suspend_thread(AT_WARP_OPERATION);
    for (int index = 0; index < 4; index++) {
        int sum = 0;
        for (int depth = 0; depth < 32; depth++)
            sum += lefts[side][group + index / 2 * 8][depth] * rights[side][2 * member + index % 2][depth];
        sums[index] += sum;
    }
}

#include "gpu/kernels.cu"

static void (*current_kernel)(Arguments);
static Arguments current_arguments;

static void run_thread() {
    for (;;) suspend_thread(FINISHED), current_kernel(current_arguments);
}

__attribute__((constructor)) static void start_threads() {
    static char stacks[BLOCK_SIZE][1 << 16];
    static ucontext_t context;
    for (threadIdx.x = 0; threadIdx.x < BLOCK_SIZE; threadIdx.x++) {
        getcontext(&context);
        context.uc_stack.ss_sp = stacks[threadIdx.x], context.uc_stack.ss_size = sizeof stacks[0] - threadIdx.x % 64 * 64;
        makecontext(&context, run_thread, 0);
        if (!__builtin_setjmp(scheduler.registers)) setcontext(&context);
    }
}

/* Runs a warp to its next barrier or its end, and returns which. */
static State run_warp(Thread *lanes) {
    for (;;) {
        int counts[FINISHED + 1] = {};
        for (int lane = 0; lane < WARP_SIZE; lane++) {
            threadIdx.x = lanes + lane - threads;
            if (lanes[lane].state != FINISHED) switch_thread(scheduler, lanes[lane]);
            counts[lanes[lane].state]++;
        }
        REQUIRE(counts[lanes[0].state] == WARP_SIZE);
        if (lanes[0].state != AT_WARP_OPERATION) return lanes[0].state;
    }
}

static void run_block() {
    for (Thread &thread : threads) thread.state = RUNNING, thread.exchange_count = thread.group_count = 0;
    is_reversed = !is_reversed;
    for (int waiting_count = 1; waiting_count;) {
        waiting_count = 0;
        for (int first = 0; first < BLOCK_SIZE; first += WARP_SIZE)
            waiting_count += run_warp(threads + (is_reversed ? BLOCK_SIZE - WARP_SIZE - first : first)) == AT_BARRIER;
        REQUIRE(waiting_count == 0 || waiting_count == BLOCK_SIZE / WARP_SIZE);
    }
    for (Thread &thread : threads) REQUIRE(thread.copies.empty());
}

enum { SUCCESS, INVALID_VALUE, OUT_OF_MEMORY, INVALID_CONTEXT = 201, NOT_FOUND = 500 };
enum { GUARD_BYTES = 4096, GUARD_VALUE = 0xff };

static std::mutex lock;
static std::map<uint64_t, size_t> allocations;
static std::map<void *, int> shared_limits;
static size_t used_bytes;
static thread_local void *current_context;

#define ENTER_DRIVER \
    std::lock_guard<std::mutex> guard(lock); \
    if (!current_context) return INVALID_CONTEXT

INLINE bool is_allocated(uint64_t address, size_t size) {
    auto next = allocations.upper_bound(address);
    return next != allocations.begin() && address + size <= std::prev(next)->first + std::prev(next)->second;
}

extern "C" {
size_t emulated_memory_bytes = size_t(8) << 30;
size_t emulated_capability = 8;

int cuInit(unsigned) { return SUCCESS; }
int cuGetErrorString(int, const char **text) { return *text = "emulated error", SUCCESS; }
int cuDeviceGetCount(int *count) { return *count = 1, SUCCESS; }
int cuDeviceGet(int *device, int index) { return *device = index, SUCCESS; }
int cuDeviceGetName(char *name, int size, int) { return snprintf(name, size, "emulated GPU"), SUCCESS; }
int cuDeviceGetAttribute(int *value, int, int) { return *value = emulated_capability, SUCCESS; }
int cuDevicePrimaryCtxSetFlags_v2(int, unsigned) { return SUCCESS; }
int cuDevicePrimaryCtxRetain(void **context, int) { return *context = &lock, SUCCESS; }
int cuDevicePrimaryCtxRelease_v2(int) { return SUCCESS; }
int cuModuleUnload(void *) { return SUCCESS; }
int cuDeviceGetDefaultMemPool(void **pool, int) { return *pool = &allocations, SUCCESS; }
int cuMemPoolSetAttribute(void *, int, void *) { return SUCCESS; }
int cuMemPoolTrimTo(void *, size_t) { return SUCCESS; }
int cuCtxSetCurrent(void *context) { return current_context = context, SUCCESS; }
int cuCtxSynchronize() { return current_context ? SUCCESS : INVALID_CONTEXT; }

int cuModuleLoadData(void **module, const void *) {
    ENTER_DRIVER;
    Dl_info library;
    dladdr((void *)cuModuleLoadData, &library);
    return *module = dlopen(library.dli_fname, RTLD_NOW), SUCCESS;
}

int cuModuleGetFunction(void **function, void *module, const char *name) {
    return (*function = dlsym(module, name)) ? SUCCESS : NOT_FOUND;
}

int cuFuncSetAttribute(void *function, int, int value) {
    ENTER_DRIVER;
    return shared_limits[function] = value, value <= MAX_SHARED_BYTES ? SUCCESS : INVALID_VALUE;
}

int cuMemGetInfo_v2(size_t *free_bytes, size_t *total_bytes) {
    ENTER_DRIVER;
    return *free_bytes = emulated_memory_bytes - used_bytes, *total_bytes = emulated_memory_bytes, SUCCESS;
}

int cuMemAllocAsync(uint64_t *address, size_t size, void *) {
    ENTER_DRIVER;
    if (used_bytes + size > emulated_memory_bytes) return OUT_OF_MEMORY;
    void *memory;
    REQUIRE(!posix_memalign(&memory, 256, size + GUARD_BYTES));
    allocations[*address = (uint64_t)memset(memory, GUARD_VALUE, size + GUARD_BYTES)] = size, used_bytes += size;
    return SUCCESS;
}

int cuMemFreeAsync(uint64_t address, void *) {
    ENTER_DRIVER;
    size_t size = allocations.at(address);
    for (int offset = 0; offset < GUARD_BYTES; offset++) REQUIRE(((uint8_t *)address)[size + offset] == GUARD_VALUE);
    allocations.erase(address), used_bytes -= size, free((void *)address);
    return SUCCESS;
}

int cuMemsetD8Async(uint64_t address, unsigned char value, size_t size, void *) {
    ENTER_DRIVER;
    return is_allocated(address, size) ? memset((void *)address, value, size), SUCCESS : INVALID_VALUE;
}

int cuMemcpyHtoDAsync_v2(uint64_t address, const void *source, size_t size, void *) {
    ENTER_DRIVER;
    return is_allocated(address, size) ? memcpy((void *)address, source, size), SUCCESS : INVALID_VALUE;
}

int cuMemcpyDtoH_v2(void *target, uint64_t address, size_t size) {
    ENTER_DRIVER;
    return is_allocated(address, size) ? memcpy(target, (void *)address, size), SUCCESS : INVALID_VALUE;
}

int cuLaunchKernel(void *function, unsigned x_count, unsigned y_count, unsigned z_count, unsigned x_size, unsigned y_size,
                   unsigned z_size, unsigned shared_bytes, void *, void **parameters, void **) {
    ENTER_DRIVER;
    if (!x_count || !y_count || !z_count || y_count > 65535 || z_count > 65535) return INVALID_VALUE;
    if (x_size * y_size * z_size != BLOCK_SIZE || (int)shared_bytes > shared_limits[function]) return INVALID_VALUE;
    memcpy(&current_arguments, parameters[0], sizeof current_arguments);
    for (const Array &array : current_arguments.arrays) {
        size_t last_item = size_t(array.row_count - 1) * array.row_stride + size_t(array.column_count - 1) * array.column_stride;
        if (array.row_count && !is_allocated((uint64_t)array.data, (last_item + 1) * array.item_size)) return INVALID_VALUE;
    }
    current_kernel = (void (*)(Arguments))function, shared_byte_count = shared_bytes, gridDim = {x_count, y_count, z_count};
    for (blockIdx.z = 0; blockIdx.z < z_count; blockIdx.z++)
        for (blockIdx.y = 0; blockIdx.y < y_count; blockIdx.y++)
            for (blockIdx.x = 0; blockIdx.x < x_count; blockIdx.x++) run_block();
    return SUCCESS;
}
}
