"""The stored format of a dataset. docs/guides/data.md describes the directory layout."""

import hashlib
from typing import Annotated, Literal, TypeVar

import blake3
import msgspec
import numpy as np
from msgspec import Meta

from swarmpipe.runtime.errors import UserError

FORMAT_VERSION = 1
MANIFEST_NAME = "manifest.json"
RULES_NAME = "rules.json"
TOKENIZER_NAME = "tokenizer.json"
HELDOUT_DIRECTORY = "heldout"
PART_NAME = f"{HELDOUT_DIRECTORY}/part.json"  # instead of the manifests, in the output of `data prepare --part`
BYTE_VOCABULARY_SIZE = 256
MAX_SHARD_TOKEN_COUNT = 1 << 24

HeldoutSplit = Literal["report", "scoring"]
Split = Literal["training", HeldoutSplit]
Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class Shard(msgspec.Struct, frozen=True):
    """A file of little-endian token ids, named by its digest."""

    digest: Digest
    token_count: Annotated[int, Meta(ge=1, le=MAX_SHARD_TOKEN_COUNT)]

    @property
    def name(self) -> str:
        return f"{self.digest}.tokens"


class Versioned(msgspec.Struct, frozen=True):
    format_version: int


class Manifest(Versioned, frozen=True):
    """The public index of a dataset. Its digest identifies all content, the held-out splits included."""

    vocabulary_size: Annotated[int, Meta(ge=1, le=1 << 32)]
    tokenizer_digest: Digest | None
    heldout_digest: Digest
    shards: list[Shard]


class HeldoutManifest(Versioned, frozen=True):
    splits: dict[HeldoutSplit, list[Shard]]


class DatasetRules(Versioned, frozen=True):
    """What the datasets of a mix must share. The digest omits this file, so it equals that of earlier releases."""

    dataset_digest: Digest
    tokenizer_digest: Digest  # of compute_tokenizer_digest, with the end token
    heldout_fraction: float


class StoredTokenizer(msgspec.Struct, frozen=True):
    """A dataset's Hugging Face tokenizer, and the token that terminates each of its documents."""

    json: str
    end_token_id: int


ManifestType = TypeVar("ManifestType", bound=Versioned)


def compute_digest(content: bytes | bytearray) -> str:
    return blake3.blake3(content).hexdigest()


def compute_quantile(document: bytes) -> float:
    """Return the uniform value in [0, 1) that selects the split of a document's tokens."""
    return int.from_bytes(hashlib.blake2b(document, digest_size=8).digest(), "little") / 2**64


def get_token_dtype(vocabulary_size: int) -> np.dtype[np.unsignedinteger]:
    return np.min_scalar_type(vocabulary_size - 1).newbyteorder("<")


def decode_manifest(content: bytes, manifest_type: type[ManifestType], location: str) -> ManifestType:
    try:
        version = msgspec.json.decode(content, type=Versioned).format_version
        if version != FORMAT_VERSION:
            raise UserError(
                f"dataset {location} has format_version={version}, but this release reads version {FORMAT_VERSION}; "
                "upgrade swarmpipe or run `swarmpipe data prepare` again"
            )
        return msgspec.json.decode(content, type=manifest_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UserError(f"dataset {location} has an invalid {MANIFEST_NAME}: {error}") from error
