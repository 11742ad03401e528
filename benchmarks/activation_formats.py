"""Compare activation formats: by signal-to-noise ratio on trained activations, and by training through them.

    python benchmarks/activation_formats.py error --model small
    python benchmarks/activation_formats.py error --pretrained HuggingFaceTB/SmolLM2-135M-Instruct
    python benchmarks/activation_formats.py train --model tiny --stage-count 12 --links exact 4.5:3

A link is "exact" or "ACTIVATION_BITS:GRADIENT_BITS".
Training is synchronous Muon in one process, on the bytes of the standard library.
journal/quantizer-kernels.md and journal/entropy-coding.md have the results.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import torch

from swarmpipe.compression.activations import decode_tensor, encode_tensor, normalize_gradient
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.config.defaults import create_config
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.model.hardware import configure_process
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.optimization.matrices import orthogonalize_matrix, scale_to_rms


def round_to_levels(values, bits, block_width):
    blocks = values.reshape(*values.shape[:-1], -1, block_width)
    step = np.abs(blocks).max(-1, keepdims=True) / 2 ** (bits - 1) * (1 + 1e-6) + 1e-30
    return ((np.floor(blocks / step) + 0.5) * step).reshape(values.shape)


def create_rotation(width):
    """Return a block-diagonal Hadamard matrix with random signs; a block is the largest power of 2 dividing width."""
    block = np.ones((1, 1))
    while width % (2 * len(block)) == 0:
        block = np.kron(block, [[1, 1], [1, -1]]) / 2**0.5
    signs = np.random.default_rng(0).choice([-1, 1], (width, 1))
    return (signs * np.kron(np.eye(width // len(block)), block)).astype(np.float32)


def simulate_format(values, bits, options):
    """Return the decoded values and the bits a value, side information included."""
    width = values.shape[-1]
    chunks = values.reshape(-1, ACTIVATION_CHUNK_ROWS, width)
    rotation = create_rotation(width) if "rotate" in options else np.eye(width, dtype=np.float32)
    rate, center, gains = bits + 16 / width, 0, 1
    row_norms = np.linalg.norm(chunks, axis=2, keepdims=True) + 1e-30
    if "center" in options:
        weights = 1 / np.maximum(row_norms / np.median(row_norms, 1, keepdims=True), 1) ** 2
        center = (chunks * weights).sum(1, keepdims=True) / weights.sum(1, keepdims=True)
        center = round_to_levels(center @ rotation, bits, width) @ rotation.T
        rate *= 1 + 1 / ACTIVATION_CHUNK_ROWS
    residual = chunks - center
    if "columns" in options:
        gains = np.square(residual / row_norms.astype(float)).mean(1, keepdims=True) ** 0.25 + 1e-30
        rate += 2 / ACTIVATION_CHUNK_ROWS
    rotated = residual / gains @ rotation
    if "entropy" in options:  # the rate of an ideal entropy coder
        step = np.sqrt(np.square(rotated).mean(2, keepdims=True)) * 4.13 / 2**bits + 1e-30
        codes = np.round(rotated / step)
        shares = np.unique(codes, return_counts=True)[1] / codes.size
        decoded, rate = codes * step, rate - bits - (shares * np.log2(shares)).sum()
    elif "block" in options:
        decoded, rate = round_to_levels(rotated, bits, 32), rate + 6 / 32
    else:
        scales, row_bits = np.abs(rotated).max(2, keepdims=True) * (1 + 1e-6) + 1e-30, bits
        if "allocate" in options:
            octaves = np.log2(scales)
            row_bits = np.clip(np.round(bits + octaves - np.median(octaves, 1, keepdims=True)), bits - 2, bits + 4)
            rate += row_bits.mean() - bits
        curvature, half, unit = 1.7 * ("compand" in options), 2 ** (row_bits - 1), rotated / scales
        levels = (np.floor(unit * np.sqrt((1 + curvature) / (1 + curvature * unit**2)) * half) + 0.5) / half
        decoded = levels / np.sqrt(1 + curvature - curvature * levels**2) * scales
    return (decoded @ rotation.T * gains + center).reshape(values.shape), rate


class Link:
    """Sends tensors through a production format, and records the bits a value of each."""

    def __init__(self, name):
        self.rates = {False: [], True: []}  # by is_gradient
        self._config = None
        if name != "exact":
            first, second = name.split(":")
            settings = {"activation_bits": float(first), "gradient_bits": float(second)}
            self._config = create_config({"model": "small", "stage_count": 2, "sequence_length": 128, **settings})

    def correct_gradient(self, gradient, inputs):
        return gradient if self._config is None else add_noise_gradient(self._config, gradient, inputs)

    def transmit(self, values, is_gradient):
        if self._config is None:
            self.rates[is_gradient].append(32)
            return values
        chunks = encode_tensor(self._config, values, is_gradient=is_gradient)
        self.rates[is_gradient].append(8 * sum(map(len, chunks)) / values.size)
        return decode_tensor(self._config, chunks, values.shape[-1]).reshape(values.shape)

    def format_rates(self):
        return f"bits={np.mean(self.rates[False]):.2f}/{np.mean(self.rates[True]):.2f}"


def train_model(config, dataset, link, step_count):
    """Return the held-out loss without and with quantized links, and the last step's activations and gradients."""
    layouts = [create_layout(config, index) for index in range(config.model.stage_count)]
    stages = [StageExecutor(layout, "bf16") for layout in layouts]
    weights = [create_initial_weights(layout) for layout in layouts]
    momenta = [np.zeros_like(values) for values in weights]

    def run_forward(tokens, link):
        inputs = [tokens[:, :-1]]
        for stage in stages[:-1]:
            inputs.append(link.transmit(stage.forward(inputs[-1]), is_gradient=False))
        return inputs

    for step in range(step_count):
        for stage, values in zip(stages, weights, strict=True):
            stage.load_weights(values)
        tokens = np.concatenate([dataset.read_batch(config, 4 * step + index) for index in range(4)])
        inputs, accumulators = run_forward(tokens, link), [np.zeros_like(values) for values in weights]
        gradients = [stages[-1].backward_loss(inputs[-1], tokens[:, 1:], accumulators[-1])[0]]
        for index in reversed(range(config.model.stage_count - 1)):
            gradient = link.transmit(link.correct_gradient(gradients[-1], inputs[index + 1]), is_gradient=True)
            normalize_gradient(gradient)
            gradients.append(stages[index].backward(inputs[index], gradient, accumulators[index]))
        rate = 0.04 / config.model.width**0.5 * min((step + 1) / 10, 1 - step / step_count)
        for layout, values, momentum, accumulator in zip(layouts, weights, momenta, accumulators, strict=True):
            momentum[:] = 0.9 * momentum + accumulator
            direction = 0.9 * momentum + accumulator
            for matrix in layout.matrices:
                update = scale_to_rms(
                    orthogonalize_matrix(direction[matrix.start : matrix.stop].reshape(matrix.row_count, -1)), 1
                )
                values[matrix.start : matrix.stop] -= rate * (5 if matrix.kind == "embedding" else 1) * update.ravel()
    tokens = dataset.read_heldout(config, "report", 128)
    losses = [
        stages[-1].compute_loss(run_forward(tokens, path)[-1], tokens[:, 1:]).mean() for path in (Link("exact"), link)
    ]
    return losses, inputs[1:], gradients[:-1]


def capture_pretrained(name):
    from transformers import AutoModelForCausalLM, AutoTokenizer

    text = Path(argparse.__file__).read_text()
    tokens = AutoTokenizer.from_pretrained(name)(text, return_tensors="pt").input_ids[:, :1024].reshape(4, 256)
    model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    outputs = model(tokens, labels=tokens, output_hidden_states=True)
    states = outputs.hidden_states[2:-1:4]
    return [state.detach().numpy() for state in states], [g.numpy() for g in torch.autograd.grad(outputs.loss, states)]


def measure_snr(exact, decoded, is_gradient):
    """Return decibels. RMSNorm makes every activation row count equally, whereas gradient rows are summed."""
    noise, signal = np.square(decoded - exact).sum(-1), np.square(exact).sum(-1)
    return -10 * np.log10(noise.sum() / signal.sum() if is_gradient else (noise / signal).mean())


def print_errors(activations, gradients, bits):
    print(f"SNR in dB at {bits} bits, normalized at 6.02 dB a bit to {bits} bits with side information")
    additions = ["block", "columns", "center", "compand", "allocate", "center+entropy", "center+compand+allocate"]
    for name in [
        "row",
        "block",
        "rotate",
        *(f"rotate+{addition}" for addition in additions),
        f"{bits}:{bits}",
    ]:
        ratios = []
        for tensors in (activations, gradients):
            decibels = []
            for values in tensors:
                if ":" in name:
                    link, is_gradient = Link(name), tensors is gradients
                    decoded, (rate,) = link.transmit(values, is_gradient), link.rates[is_gradient]
                else:
                    decoded, rate = simulate_format(values, bits, name.split("+"))
                decibels.append(measure_snr(values, decoded, tensors is gradients) - 6.02 * (rate - bits))
            ratios.append(np.mean(decibels))
        print(f"{name:32} bits={rate:.2f} activations={ratios[0]:.1f} gradients={ratios[1]:.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["error", "train"])
    parser.add_argument("--model", default="small")
    parser.add_argument("--pretrained", help="a Hugging Face model to take activations from, instead of training one")
    parser.add_argument("--stage-count", type=int, default=4)
    parser.add_argument("--step-count", type=int, default=400)
    parser.add_argument("--bits", type=int, nargs="+", default=[4], help="for the error mode")
    parser.add_argument("--links", nargs="+", default=["4.5:3"], help="for the train mode")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    configure_process()
    torch.set_num_threads(1)
    config = create_config({"model": arguments.model, "stage_count": arguments.stage_count, "seed": arguments.seed})
    with tempfile.TemporaryDirectory() as directory:
        prepare_stdlib_corpus(Path(directory))
        dataset = Dataset.open(directory)
        if arguments.mode == "train":
            for name in arguments.links:
                link = Link(name)
                loss, link_loss = train_model(config, dataset, link, arguments.step_count)[0]
                print(
                    f"link={name} {link.format_rates()} heldout_loss={loss:.4f} through_links={link_loss:.4f}",
                    flush=True,
                )
            return
        if arguments.pretrained:
            tensors = capture_pretrained(arguments.pretrained)
        else:
            tensors = train_model(config, dataset, Link("exact"), arguments.step_count)[1:]
        for bits in arguments.bits:
            print_errors(*tensors, bits)


if __name__ == "__main__":
    main()
