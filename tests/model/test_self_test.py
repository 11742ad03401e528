import pytest

from swarmpipe.model import self_test
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets, load_kernels, restrict_kernels
from swarmpipe.runtime.errors import UserError


@pytest.fixture(autouse=True)
def restore_kernels(monkeypatch):
    monkeypatch.setattr(SETTINGS, "excluded_instruction_sets", ())


def corrupt_last_bit(monkeypatch, instruction_set, kernel_name, argument_index):
    kernel = getattr(load_kernels(instruction_set), kernel_name)

    def call_kernel(*arguments):
        kernel(*arguments)
        arguments[argument_index].view("u4")[-1, -1] ^= 1

    monkeypatch.setattr(load_kernels(instruction_set), kernel_name, call_kernel)


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
def test_every_build_gives_the_defined_digest(instruction_set):
    restrict_kernels(instruction_set)
    assert (list_instruction_sets()[0], self_test.compute_digest()) == (instruction_set, self_test.EXPECTED_DIGEST)


@pytest.mark.skipif(len(list_instruction_sets()) < 2, reason="this CPU runs only the portable build")
@pytest.mark.parametrize(
    ("kernel_name", "argument_index"), [("decode_tensor", 0), ("sum_tiles", 0), ("invert_factor", 1)]
)
def test_build_with_one_wrong_bit_is_replaced_by_the_next(monkeypatch, kernel_name, argument_index):
    fastest, *others = list_instruction_sets()
    corrupt_last_bit(monkeypatch, fastest, kernel_name, argument_index)
    self_test.verify_kernels.__wrapped__()
    assert list(list_instruction_sets()) == others


def test_machine_without_a_correct_build_is_refused(monkeypatch):
    for instruction_set in list_instruction_sets():
        corrupt_last_bit(monkeypatch, instruction_set, "decode_tensor", 0)
    with pytest.raises(UserError, match=r"self-test.*portable"):
        self_test.verify_kernels.__wrapped__()
