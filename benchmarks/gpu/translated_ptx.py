"""Run the tests of the kernels' bits on the PTX that the wheel ships, translated to C++. It needs no GPU.

    python -m benchmarks.gpu.translated_ptx

The emulator alone runs the kernels' source, so it cannot show what nvcc makes of it, nor the effect of a GPU's NaN.
This translates only the instructions that nvcc 13 emits for these kernels, and takes about two core-minutes.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from swarmpipe.model.gpu.driver import KERNELS_PATH
from tests.gpu import emulation

SPECIAL_REGISTERS = {"%tid.x": "threadIdx.x", "%nctaid.x": "gridDim.x", "dynamic_shared": "0"}
SPECIAL_REGISTERS |= {f"%ctaid.{axis}": f"blockIdx.{axis}" for axis in "xyz"} | {"depth_signs": "(u64)depth_signs"}
OPERATORS = {"add": "+", "sub": "-", "mul": "*", "div": "/", "rem": "%", "and": "&", "or": "|", "xor": "^"}
OPERATORS |= {"eq": "==", "ne": "!=", "lt": "<", "le": "<=", "gt": ">", "ge": ">="}
FORMULAS = {name: f"{{0}} {operator} {{1}}" for name, operator in OPERATORS.items()} | {
    "geu": "!({0} < {1})",
    "leu": "!({0} > {1})",
    "num": "!__builtin_isunordered({0}, {1})",
    "mad": "{0} * {1} + {2}",
    "fma": "fmaf({0}, {1}, {2})",
    "min": "min({0}, {1})",
    "max": "max({0}, {1})",
    "neg": "-{0}",
    "rcp": "1.0f / {0}",
    "sqrt": "sqrtf({0})",
    "shl": "(u32){1} < 8 * sizeof({0}) ? {0} << {1} : 0",
    "shr": "(u32){1} < 8 * sizeof({0}) ? {0} >> {1} : -({0} < 0)",
    "prmt": "permute_bytes({0}, {1}, {2})",
    "bfi": "insert_bits({0}, {1}, {2}, {3})",
}


class KernelTranslator:
    def __init__(self, name, body):
        self._name, self._body, shared_bytes = name, body, 0
        self._symbols = SPECIAL_REGISTERS | {f"{name}_param_0": "(u64)&arguments"}
        for symbol, size in re.findall(r"\.shared \.align \d+ \.b8 (\w+)\[(\d+)\]", body):
            self._symbols[symbol], shared_bytes = str(shared_bytes), shared_bytes + int(size)
        self._shared_limit = shared_bytes or "shared_byte_count"

    def translate_kernel(self):
        registers = set(re.findall(r"%((?:rd|fd|rs|r|f|p)\d+|temp)\b", self._body))
        lines = [f"{'u64' if name[1] == 'd' else 'u32'} register_{name};" for name in registers]
        for line in map(str.strip, re.split(r"[;\n]", self._body)):
            if line.endswith(":"):
                lines.append(line.replace("$", "") + ";")
            elif match := re.fullmatch(r"(?:@(!?)%(\w+)\s+)?([a-z][\w.]*)(.*)", line):
                operands = re.findall(r"\{[^}]*\}|\[[^\]]*\]|[^,\s]+", match[4])
                condition = f"if ({match[1]}register_{match[2]}) " if match[2] else ""
                lines.append(f"{condition}{{ {self._translate_instruction(match[3].split('.'), operands)}; }}")
        return "\n".join([f'extern "C" void {self._name}(const Arguments arguments) {{', *lines, "}"])

    def _get_bits(self, operand):
        if operand in self._symbols or operand.startswith("%"):
            return self._symbols.get(operand, f"register_{operand[1:]}")
        return f"0x{operand[2:]}ull" if operand[:2] in ("0f", "0d") else f"({int(operand.rstrip('U'), 0)}ll)"

    def _list_bits(self, operand):
        return [self._get_bits(item.strip()) for item in operand.strip("{}").split(",")]

    def _get_pointer(self, operand, size, is_shared):
        base, _, offset = operand.strip("[]").partition("+")
        address = f"{self._get_bits(base)} + ({offset or 0}), {size}"
        return f"get_shared({address}, {self._shared_limit})" if is_shared else f"get_global({address})"

    def _translate_instruction(self, parts, operands):
        def assign_words(operand):
            return "; ".join(f"{name} = words[{index}]" for index, name in enumerate(self._list_bits(operand)))

        match parts:
            case ["ret"]:
                return "return"
            case ["bra", *_]:
                return f"goto {operands[0].replace('$', '')}"
            case ["bar", "sync"]:
                return "__syncthreads()"
            case ["cp", "async", "commit_group"]:
                return "commit_copies()"
            case ["cp", "async", "wait_group"]:
                return f"wait_for_copies<{operands[0]}>()"
            case ["cp", "async", *_]:
                target, source = self._get_pointer(operands[0], 16, True), self._get_pointer(operands[1], 16, False)
                return f"start_copy({target}, {source})"
            case ["ldmatrix", *_]:
                row = self._get_pointer(operands[1], 16, True)
                return f"u32 words[4]; load_fragments(words, {row}); {assign_words(operands[0])}"
            case ["mma", *_]:
                left, right, sums = (", ".join(self._list_bits(operand)) for operand in operands[1:])
                arrays = f"u32 left[] = {{{left}}}, right[] = {{{right}}}, words[] = {{{sums}}}"
                return f"{arrays}; multiply_fragments((int *)words, left, right); {assign_words(operands[0])}"
            case ["shfl", "sync", "bfly", _]:
                target, value, mask = map(self._get_bits, (operands[0].split("|")[0], *operands[1:3]))
                return f"{target} = __float_as_uint(exchange_lanes(read_f32({value}), {mask}))"
            case ["ld" | "st" as direction, *_, item_type]:
                registers, address = operands if direction == "ld" else operands[::-1]
                names, item_type = self._list_bits(registers), item_type.replace("f", "u")
                pointer = self._get_pointer(address, len(names) * int(item_type[1:]) // 8, "shared" in parts)
                stores = "; ".join(f"words[{index}] = {name}" for index, name in enumerate(names))
                transfers = assign_words(registers) if direction == "ld" else stores
                return f"auto *words = ({item_type} *){pointer}; {transfers}"
            case ["mov", _] if operands[0].startswith("{"):
                source = self._get_bits(operands[1])
                return f"u32 words[] = {{(u32){source}, (u32)({source} >> 32)}}; {assign_words(operands[0])}"
        return f"{self._get_bits(operands[0])} = {self._translate_expression(parts, operands[1:])}"

    def _translate_expression(self, parts, operands):
        name, result_type, source_type = parts[0], parts[-1], parts[-1]
        if name == "mov" and operands[0].startswith("{"):
            return "(u32){} | (u64){} << 32".format(*self._list_bits(operands[0]))
        bits = list(map(self._get_bits, operands))
        values = [
            f"read_{source_type}({item})" if source_type[0] == "f" else f"(({source_type}){item})" for item in bits
        ]
        match parts:
            case ["mov" | "cvta", *_]:
                return f"(bool){bits[0]}" if source_type == "pred" else bits[0]
            case ["selp", _]:
                return f"{bits[2]} ? {bits[0]} : {bits[1]}"
            case ["not", _]:
                return ("!" if source_type == "pred" else "~") + values[0]
            case ["mul", "wide", _]:
                return f"(s64){values[0]} * {values[1]}"
            case ["setp", comparison, _]:
                return FORMULAS[comparison].format(*values)
            case ["cvt", *_, result_type, _]:
                expression = f"({result_type}){values[0]}"
            case _:
                expression = FORMULAS[name].format(*values)
        return f"write_{result_type}({expression})" if result_type[0] == "f" else expression


def translate_module(text):
    text = re.sub(r"//.*", "", text)
    signs = re.search(r"depth_signs\[64\] = \{.*?\};", text, re.DOTALL)[0]
    kernels = re.findall(r"\.entry (\w+)\(.*?\n\{\n(.*?)\n\}\n", text, re.DOTALL)
    lines = [f'#include "{Path(__file__).with_name("ptx_runtime.h")}"', f"alignas(4) static uint8_t {signs}"]
    return "\n".join([*lines, *(KernelTranslator(*kernel).translate_kernel() for kernel in kernels)])


def main():
    with tempfile.TemporaryDirectory() as directory:
        (source_path := Path(directory, "gpu/kernels.cu")).parent.mkdir()
        source_path.write_text(translate_module(KERNELS_PATH.read_text()))
        flags, path = [*emulation.FLAGS, "-O0", "-w", "-fwrapv", f"-I{directory}"], Path(directory, "libcuda.so.1")
        subprocess.run(["g++", *flags, emulation.SOURCE_PATH, "-o", path], check=True)
        emulation.build_emulator, emulation.has_gpu = lambda: path, lambda: False
        return pytest.main(["-q", str(emulation.SOURCE_PATH.with_name("test_bits.py")), *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
