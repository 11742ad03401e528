/* Temporary memory that each thread keeps between kernel calls. Large blocks from malloc would be fresh pages on Windows
   and macOS, whose faults took as long as the codec's arithmetic. */
#pragma once
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>

enum { TASK_WORKSPACE, CONTEXT_WORKSPACE, SEARCH_WORKSPACE, WORKSPACE_COUNT }; /* the tensor codec nests three */

typedef struct {
    char *allocation;
    size_t size;
} Workspace;

static pthread_key_t workspace_key;

static void free_workspaces(void *workspaces) {
    for (int index = 0; index < WORKSPACE_COUNT; index++) free(((Workspace *)workspaces)[index].allocation);
    free(workspaces);
}

__attribute__((constructor)) static void create_workspace_key(void) {
    if (pthread_key_create(&workspace_key, free_workspaces)) abort();
}

/* Returns `size` bytes at a multiple of 64, which are valid until this thread's next call with `index`, or NULL. */
static void *get_workspace(int index, size_t size) {
    Workspace *workspaces = pthread_getspecific(workspace_key);
    if (!workspaces) pthread_setspecific(workspace_key, workspaces = calloc(WORKSPACE_COUNT, sizeof(Workspace)));
    if (!workspaces) return NULL;
    Workspace *workspace = workspaces + index;
#ifdef __SANITIZE_ADDRESS__
    workspace->size = 0; /* an exact allocation exposes overruns */
#endif
    if (!workspace->allocation || workspace->size < size) {
        free(workspace->allocation);
        *workspace = (Workspace){malloc(size + 64), size};
    }
    return workspace->allocation ? workspace->allocation + (-(uintptr_t)workspace->allocation & 63) : NULL;
}
