/* Runs the tasks of one kernel call on several threads.

   A pass makes hundreds of short calls in a row. Helpers therefore poll for about a millisecond before they sleep, and
   never need the GIL. With Python threads, the short calls were slower on eight threads than on one. */
#pragma once
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>

#define POLL_COUNT 2000

typedef void (*TaskFunction)(void *context, int index);

static struct {
    pthread_mutex_t owner; /* held during a job; it guards the next four fields */
    TaskFunction function;
    void *context;
    int task_count, helper_count;
    atomic_int unclaimed_count, unfinished_count, allowed_helper_count;
    pthread_mutex_t sleep_lock;
    pthread_cond_t wakeup;
} pool = {.owner = PTHREAD_MUTEX_INITIALIZER,
          .sleep_lock = PTHREAD_MUTEX_INITIALIZER,
          .wakeup = PTHREAD_COND_INITIALIZER};

/* A claimed task keeps its job open, so the job's fields are stable while it runs. */
static void run_unclaimed_tasks(void) {
    for (int count; (count = atomic_fetch_sub(&pool.unclaimed_count, 1)) > 0; pool.unfinished_count--)
        pool.function(pool.context, pool.task_count - count);
}

static int has_tasks(intptr_t helper_index) {
    return pool.unclaimed_count > 0 && helper_index < pool.allowed_helper_count;
}

static void *run_helper(void *argument) {
    for (intptr_t index = (intptr_t)argument;;) {
        for (int poll = 0; poll < POLL_COUNT && !has_tasks(index); poll++) sched_yield();
        if (!has_tasks(index)) {
            pthread_mutex_lock(&pool.sleep_lock);
            while (!has_tasks(index)) pthread_cond_wait(&pool.wakeup, &pool.sleep_lock);
            pthread_mutex_unlock(&pool.sleep_lock);
        }
        run_unclaimed_tasks();
    }
    return NULL;
}

/* Calls function(context, index) for every index below task_count. A second concurrent caller gets no helpers. */
static void run_tasks(TaskFunction function, void *context, int task_count, int thread_count) {
    if (thread_count <= 1 || task_count <= 1 || pthread_mutex_trylock(&pool.owner)) {
        for (int index = 0; index < task_count; index++) function(context, index);
        return;
    }
    for (pthread_t thread; pool.helper_count < thread_count - 1; pool.helper_count++)
        if (pthread_create(&thread, NULL, run_helper, (void *)(intptr_t)pool.helper_count)) break;
    pool.function = function, pool.context = context, pool.task_count = task_count;
    pool.allowed_helper_count = thread_count - 1;
    pool.unfinished_count = task_count;
    pthread_mutex_lock(&pool.sleep_lock);
    pool.unclaimed_count = task_count;
    pthread_cond_broadcast(&pool.wakeup);
    pthread_mutex_unlock(&pool.sleep_lock);
    run_unclaimed_tasks();
    while (pool.unfinished_count) sched_yield();
    pthread_mutex_unlock(&pool.owner);
}
