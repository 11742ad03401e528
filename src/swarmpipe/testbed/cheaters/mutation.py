"""Changes the fields of any message or statement. The fields follow from the types, so a new one needs no code here."""

import functools
import math
import random
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec
from msgspec import inspect as types

from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, REFEREE_ID
from swarmpipe.protocol.encoding import decode, encode, pack_ids
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.runtime.errors import ProtocolError

T = TypeVar("T", bound=msgspec.Struct)
Sign = Callable[[Statement], Signed]
Operators = list[Callable[[], Any]]

OBSERVED_VALUE_COUNT = 16  # of each field name and of each struct type
ATTEMPT_COUNT = 6
DEFAULT_MAX_LENGTH = 300
NODE_IDS = (0, FIRST_COORDINATOR_ID, REFEREE_ID, *range(FIRST_WORKER_ID, FIRST_WORKER_ID + 12), 99_999)
EXTREME_INTEGERS = (0, -1, 255, 2**31, 2**32, 2**62, -(2**63), 2**64 - 1)
EXTREME_FLOATS = (0.0, -1.0, 1e-300, 1e6, 1e300, math.inf, math.nan)


@dataclass(frozen=True)
class Rule:
    """How one field is changed. The operator stays the same, so that a change with a lasting effect accumulates."""

    probability: float
    operator_position: float  # from 0 to 1 in the list of the field's operators
    is_exhaustive: bool  # changes every item of a list, not one
    may_be_malformed: bool


def list_subclasses(base: type[T]) -> list[type[T]]:
    classes = [cls for child in base.__subclasses__() for cls in (child, *list_subclasses(child))]
    return [cls for cls in dict.fromkeys(classes) if cls.__module__.startswith("swarmpipe.")]


@functools.cache
def get_field_types(struct_type: type) -> dict[str, types.Type]:
    description = types.type_info(struct_type)
    assert isinstance(description, types.StructType)
    return {field.name: field.type for field in description.fields}


def read_statement(signed: Signed) -> Statement | None:
    try:
        tag = decode(signed.body, list[Any])[0]
        return next(signed.read(cls) for cls in list_subclasses(Statement) if cls.__struct_config__.tag == tag)
    except (ProtocolError, IndexError, StopIteration):
        return None


def is_well_formed(value: msgspec.Struct) -> bool:
    try:
        decode(encode(value), type(value))
    except ProtocolError:
        return False
    return True


class Mutator:
    """A key names a field, as in Forward.receipt.body.path. The seed selects rule_fraction of all keys for rules.

    signers has the keys that the caller knows by node id, its own first. on_mutation receives each changed key.
    """

    def __init__(
        self, seed: int, rule_fraction: float, signers: Mapping[int, Sign], on_mutation: Callable[[str], None]
    ) -> None:
        self.random = random.Random(seed)
        self._seed = seed
        self._rule_fraction = rule_fraction
        self._signers = signers
        self._on_mutation = on_mutation
        self._rules: dict[str, Rule | None] = {}
        self._observed: defaultdict[object, deque[Any]] = defaultdict(lambda: deque(maxlen=OBSERVED_VALUE_COUNT))

    def get_rule(self, key: str) -> Rule | None:
        if key not in self._rules:
            generator = random.Random(f"{self._seed}:{key}")
            rule = Rule(
                probability=generator.choice([1.0, 1.0, 0.3, 0.1]),
                operator_position=generator.random(),
                is_exhaustive=generator.random() < 0.5,
                may_be_malformed=generator.random() < 0.1,
            )
            self._rules[key] = rule if generator.random() < self._rule_fraction else None
        return self._rules[key]

    def sample_rule(self, key: str) -> Rule | None:
        """Return the key's rule, and report the mutation, if it applies this time."""
        if (rule := self.get_rule(key)) is None or self.random.random() >= rule.probability:
            return None
        self._on_mutation(key)
        return rule

    def observe_value(self, value: Any, name: str = "") -> None:
        """Remember a value and its parts. Values of other messages are the substitutes that pass the most checks."""
        self._observed[name, type(value)].append(value)
        if isinstance(value, msgspec.Struct):
            self._observed[type(value)].append(value)
            for field_name in value.__struct_fields__:
                self.observe_value(getattr(value, field_name), field_name)
            if isinstance(value, Signed) and (statement := read_statement(value)):
                self.observe_value(statement)
        elif isinstance(value, list | tuple) and value:
            for item in value if isinstance(value, tuple) else value[:1]:
                self.observe_value(item, name)
        elif isinstance(value, bytes):
            self._observed[len(value)].append(value)

    def choose_observed(self, key: object, default: Any) -> Any:
        """key is a struct type, a length of bytes, or a field name with a type."""
        return self.random.choice(self._observed.get(key) or [default])

    def mutate_struct(self, value: T, key: str = "") -> T:
        """Apply the rules of the fields of value, and of everything that they contain."""
        key = key or type(value).__name__
        for name, field_type in get_field_types(type(value)).items():
            original = getattr(value, name)
            if isinstance(value, Signed) and name == "body":
                value = self._mutate_statement(value, f"{key}.body")  # type: ignore[assignment]
                continue
            if (field := self._mutate_parts(original, field_type, f"{key}.{name}")) is not original:
                value = msgspec.structs.replace(value, **{name: field})
            if rule := self.sample_rule(f"{key}.{name}"):
                value = self._replace_field(value, name, field_type, rule)
        return value

    def mutate_bytes(self, value: bytes, key: str) -> bytes:
        rule = self.sample_rule(key)
        return self._apply_operator(value, types.BytesType(), "", rule.operator_position) if rule else value

    def create_value(self, value_type: Any, name: str = "") -> Any:
        """Return a value of a msgspec type description, made of observed values where possible."""
        match value_type:
            case types.StructType():
                if name and (observed := self.choose_observed((name, value_type.cls), None)):
                    return observed
                if value_type.cls is Signed:
                    return self.choose_observed(Signed, Signed(0, b"", bytes(64)))
                return value_type.cls(**{f.name: self.create_value(f.type, f.name) for f in value_type.fields})
            case types.UnionType():
                return self.create_value(self.random.choice(value_type.types), name)
            case types.ListType():
                return [self.create_value(value_type.item_type, name)]
            case types.TupleType():
                return tuple(self.create_value(item_type, name) for item_type in value_type.item_types)
            case types.DictType():
                return {self.create_value(value_type.key_type): self.create_value(value_type.value_type)}
            case types.LiteralType():
                return self.random.choice(value_type.values)
        defaults: dict[type, object] = {
            types.IntType: 0,
            types.FloatType: 0.0,
            types.BoolType: True,
            types.BytesType: b"",
            types.StrType: "",
        }
        default = defaults.get(type(value_type))
        return self.choose_observed((name, type(default)), default)

    def _mutate_statement(self, signed: Signed, key: str) -> Signed:
        """Another node's statement is signed with this node's key, under either id."""
        if (statement := read_statement(signed)) is None:
            return signed
        mutated = self.mutate_struct(statement, key)
        if mutated is statement and not self.sample_rule(key):
            return signed
        if mutated is not statement and signed.signer_id in self._signers:
            return self._signers[signed.signer_id](mutated)
        result = self.random.choice(list(self._signers.values()))(mutated)
        return result if self.random.random() < 0.7 else msgspec.structs.replace(result, signer_id=signed.signer_id)

    def _mutate_parts(self, value: Any, value_type: Any, key: str) -> Any:
        if isinstance(value_type, types.UnionType):
            value_type = value_type.types[0]
        if isinstance(value, msgspec.Struct):
            return self.mutate_struct(value, key)
        if isinstance(value, tuple) and isinstance(value_type, types.TupleType):
            pairs = enumerate(zip(value, value_type.item_types, strict=True))
            items = [self._mutate_item(item, item_type, f"{key}[{index}]") for index, (item, item_type) in pairs]
            return value if all(new is old for new, old in zip(items, value, strict=True)) else tuple(items)
        if not (value and isinstance(value, list | dict)):
            return value
        rule, result = self.get_rule(f"{key}[]"), value
        indices = list(value) if isinstance(value, dict) else range(len(value))
        item_type = value_type.value_type if isinstance(value, dict) else value_type.item_type
        for index in indices if rule and rule.is_exhaustive else [self.random.choice(indices)]:
            if (item := self._mutate_item(value[index], item_type, f"{key}[]")) is not value[index]:
                result = result.copy()
                result[index] = item
        return result

    def _mutate_item(self, value: Any, value_type: Any, key: str) -> Any:
        value, rule = self._mutate_parts(value, value_type, key), self.sample_rule(key)
        name = key.rpartition(".")[2].partition("[")[0]
        return self._apply_operator(value, value_type, name, rule.operator_position) if rule else value

    def _replace_field(self, value: T, name: str, field_type: types.Type, rule: Rule) -> T:
        """Prefer a change that the decoder accepts, since only that reaches a handler."""
        original = getattr(value, name)
        for attempt_index in range(ATTEMPT_COUNT):
            position = (rule.operator_position + attempt_index / ATTEMPT_COUNT) % 1
            field = self._apply_operator(original, field_type, name, position)
            mutated = msgspec.structs.replace(value, **{name: field})
            if field != original and (rule.may_be_malformed or is_well_formed(mutated)):
                return mutated
        return value

    def _apply_operator(self, value: Any, value_type: Any, name: str, position: float) -> Any:
        operators: Operators = [lambda: self.choose_observed((name, type(value)), value)]
        if isinstance(value_type, types.UnionType):
            operators += [functools.partial(self.create_value, option, name) for option in value_type.types]
            value_type = value_type.types[0]
        operators += self._list_operators(value, value_type, name)
        return operators[int(position * len(operators))]()

    def _list_operators(self, value: Any, value_type: Any, name: str) -> Iterator[Callable[[], Any]]:
        choose = self.random.choice
        max_length = getattr(value_type, "max_length", None) or DEFAULT_MAX_LENGTH
        bounds = [bound for key in ("ge", "le") if (bound := getattr(value_type, key, None)) is not None]
        constants: list[Any] = []
        if isinstance(value_type, types.LiteralType):
            constants = list(value_type.values)
        elif isinstance(value, bool):
            constants = [not value] * 3
        elif isinstance(value, int):
            neighbours = [value - 1, value + 1, value - 3, value + 3, value // 2, 2 * value, value + 1000]
            constants = [max(-(2**63), min(2**64 - 1, item)) for item in (*neighbours, *bounds, *EXTREME_INTEGERS)]
            yield from [lambda: choose(NODE_IDS)] * 3
        elif isinstance(value, float):
            constants = [-value, value / 100, 100 * value, *map(float, bounds), *EXTREME_FLOATS]
        elif isinstance(value, str):
            constants = ["", "\0\n\x1b[2J", "é" * max_length, "203.0.113.1"]
        elif isinstance(value, bytes):
            yield from self._list_byte_operators(value, max_length)
        elif isinstance(value, list):
            constants = [[], value[1:], value[:-1], value[::-1], value + value[:1], (value * max_length)[:max_length]]
            yield lambda: [*value, self.create_value(value_type.item_type, name)]
            yield lambda: [*value, *self.choose_observed((name, list), [])]
        elif isinstance(value, dict):
            constants = [{}, dict(list(value.items())[1:])]
            yield (
                lambda: (
                    value
                    | {
                        self._apply_operator(key, value_type.key_type, "", self.random.random()): item
                        for key, item in (value or self.create_value(value_type)).items()
                    }
                )
            )
        elif isinstance(value, msgspec.Struct):
            yield lambda: self.choose_observed(type(value), value)
        yield from (functools.partial(lambda constant: constant, constant) for constant in constants)

    def _list_byte_operators(self, value: bytes, max_length: int) -> Operators:
        """Packed node ids have four bytes, and digests 32."""
        generator, size = self.random, len(value)
        index, node_id = generator.randrange(size or 1), pack_ids([generator.choice(NODE_IDS)])
        id_index = index - index % 4
        return [
            lambda: b"",
            lambda: value[:-1],
            lambda: value[:-4],
            lambda: value[4:],
            lambda: value + node_id,
            lambda: node_id + value,
            lambda: value[:id_index] + node_id + value[id_index + 4 :],
            lambda: value[4:] + value[:4],
            lambda: value + value,
            lambda: (value + (value[-4:] or node_id) * max_length)[: max(max_length, size)],
            lambda: value[:index] + generator.randbytes(1) + value[index + 1 :],
            lambda: value[:index] + b"\xff" * (size - index),
            lambda: bytes(size),
            lambda: generator.randbytes(size),
            lambda: self.choose_observed(size, value),
        ]
