/* Calls a C kernel from Python on two-dimensional buffers, without the GIL.

   kernel(*arguments) runs it once. kernel([arguments, ...], thread_count) runs it for each tuple, concurrently. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "thread_pool.h"
#include "workspace.h"

#define INLINE static inline __attribute__((always_inline))
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define MAX_ARGUMENT_COUNT 12

typedef ptrdiff_t Size;

/* A one-dimensional buffer is one row. Strides count elements. */
typedef struct {
    void *data;
    Size row_count, column_count, row_stride, column_stride, item_size;
} Array;

/* A kernel receives its array and number arguments in order. It returns NULL, or a message for ValueError. */
typedef const char *(*Kernel)(const Array *arrays, const double *numbers);

/* The one message that raises FloatingPointError instead. */
static const char OUT_OF_RANGE[] = "a value is not finite or exceeds the range of the format";

#define REQUIRE(condition) \
    if (!(condition)) return "kernel requires " #condition

INLINE float *get_row(Array array, Size row) { return (float *)array.data + row * array.row_stride; }

INLINE bool has_shape(Array array, Size row_count, Size column_count) {
    return array.row_count == row_count && array.column_count == column_count;
}

INLINE Size round_up(Size value, Size multiple) { return (value + multiple - 1) / multiple * multiple; }

/* Argument codes: f and F are contiguous float32 (read-only and writable), b and B contiguous bytes, i and I
   contiguous int64, r and R float32 with contiguous rows, s strided float32 or bfloat16 (as uint16), S like R but
   also bfloat16, n a number. A final * stands for any number of b. */
static int acquire_array(PyObject *object, char code, Py_buffer *view, Array *array) {
    bool is_strided = strchr("sSrR", code);
    int flags = is_strided ? PyBUF_STRIDES : PyBUF_C_CONTIGUOUS;
    if (strchr("FBIRS", code)) flags |= PyBUF_WRITABLE;
    if (PyObject_GetBuffer(object, view, flags | PyBUF_FORMAT) < 0) return -1;
    const char *formats = strchr("sS", code) ? "fH" : strchr("iI", code) ? "lq" : strchr("fFrR", code) ? "f" : "B";
    const char *format = view->format + (view->format[0] == '=' || view->format[0] == '<');
    int last = view->ndim - 1;
    if (last < 0 || last > 1 || !strchr(formats, format[0]) || (strchr("iI", code) && view->itemsize != 8) ||
        (strchr("rRS", code) && view->strides[last] != view->itemsize)) {
        PyErr_Format(PyExc_TypeError, "buffer has format=%s and ndim=%d; expected code %c and ndim 1 or 2",
                     view->format, view->ndim, code);
        PyBuffer_Release(view);
        return -1;
    }
    *array = (Array){view->buf, last ? view->shape[0] : 1, view->shape[last], view->shape[last], 1, view->itemsize};
    if (is_strided) {
        array->row_stride = view->strides[0] / view->itemsize;
        array->column_stride = view->strides[last] / view->itemsize;
    }
    return 0;
}

typedef struct {
    Kernel kernel;
    Py_buffer *views;
    Array *arrays; /* ends with one whose item_size is 0 */
    double numbers[MAX_ARGUMENT_COUNT];
    int array_count;
    const char *error;
} Call;

static void run_call(void *calls, int index) {
    Call *call = (Call *)calls + index;
    call->error = call->kernel(call->arrays, call->numbers);
}

/* Sets an exception on failure. `arguments` is a tuple. */
static void parse_arguments(Call *call, const char *codes, PyObject *arguments) {
    Size fixed_count = strcspn(codes, "*"), argument_count = PyTuple_Check(arguments) ? PyTuple_Size(arguments) : -1;
    if (codes[fixed_count] ? argument_count < fixed_count : argument_count != fixed_count)
        PyErr_Format(PyExc_TypeError, "kernel takes %zd arguments", fixed_count);
    else if (!(call->views = calloc(argument_count + 1, sizeof(Py_buffer) + sizeof(Array))))
        PyErr_NoMemory();
    else
        call->arrays = (Array *)(call->views + argument_count);
    for (int index = 0, number_count = 0; index < argument_count && !PyErr_Occurred(); index++) {
        PyObject *argument = PyTuple_GetItem(arguments, index);
        int count = call->array_count, code = index < fixed_count ? codes[index] : 'b';
        if (code == 'n')
            call->numbers[number_count++] = PyFloat_AsDouble(argument);
        else if (acquire_array(argument, code, call->views + count, call->arrays + count) == 0)
            call->array_count++;
    }
}

static PyObject *call_kernel(Kernel kernel, const char *codes, PyObject *arguments) {
    PyObject *tasks = PyTuple_Size(arguments) == 2 ? PyTuple_GetItem(arguments, 0) : NULL;
    bool is_batch = tasks && PyList_Check(tasks);
    int call_count = is_batch ? PyList_Size(tasks) : 1;
    int thread_count = is_batch ? PyLong_AsLong(PyTuple_GetItem(arguments, 1)) : 1;
    Call *calls = malloc((call_count + 1) * sizeof(Call));
    if (calls == NULL) return PyErr_NoMemory();
    for (int index = 0; index < call_count; index++) {
        calls[index] = (Call){kernel};
        if (!PyErr_Occurred())
            parse_arguments(calls + index, codes, is_batch ? PyList_GetItem(tasks, index) : arguments);
    }
    if (!PyErr_Occurred()) {
        PyThreadState *thread = PyEval_SaveThread();
        run_tasks(run_call, calls, call_count, thread_count);
        PyEval_RestoreThread(thread);
    }
    for (Call *call = calls; call < calls + call_count; call++) {
        if (call->error && !PyErr_Occurred())
            PyErr_SetString(call->error == OUT_OF_RANGE ? PyExc_FloatingPointError : PyExc_ValueError, call->error);
        while (call->array_count) PyBuffer_Release(call->views + --call->array_count);
        free(call->views);
    }
    free(calls);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* Defines the kernel `name`; its body follows the macro. */
#define KERNEL(name, codes)                                                    \
    static const char *run_##name(const Array *arrays, const double *numbers); \
    static PyObject *call_##name(PyObject *module, PyObject *arguments) {      \
        return call_kernel(run_##name, codes, arguments);                      \
    }                                                                          \
    static const char *run_##name(const Array *arrays, const double *numbers)

#define METHOD(name) {#name, call_##name, METH_VARARGS, NULL}

/* Expands `name` before DEFINE_NAMED_MODULE concatenates it. */
#define DEFINE_MODULE(name, ...) DEFINE_NAMED_MODULE(name, __VA_ARGS__)
#define DEFINE_NAMED_MODULE(name, ...)                                                    \
    static PyMethodDef methods[] = {__VA_ARGS__, {NULL, NULL, 0, NULL}};                  \
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, #name, NULL, 0, methods};     \
    PyMODINIT_FUNC PyInit_##name(void) { return PyModuleDef_Init(&definition); }
