"""Parses and tokenizes segments in several processes."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from dataclasses import dataclass
from itertools import chain, islice
from typing import ClassVar

from swarmpipe.data import documents
from swarmpipe.data.documents import InputOptions, Segment, parse_segment, select_documents
from swarmpipe.data.input_files import InputPath
from swarmpipe.data.manifest import Split
from swarmpipe.data.tokenization import DocumentEncoder
from swarmpipe.data.writer import select_split
from swarmpipe.runtime.errors import UserError

MAX_TASK_SEGMENT_COUNT = 1024
QUEUED_TASKS_PER_PROCESS = 3


@dataclass(frozen=True)
class EncodedSegment:
    tokens: dict[Split, bytearray]
    document_count: int
    null_count: int
    blank_count: int  # documents that contain only whitespace
    changed_count: int  # documents whose text the tokenizer does not preserve


@dataclass(frozen=True)
class SegmentEncoder:
    encoder: DocumentEncoder
    options: InputOptions
    heldout_fraction: float
    allows_text_loss: bool = False

    process_instance: ClassVar["SegmentEncoder"]  # in a process of the pool

    def encode_segment(self, segment: Segment) -> EncodedSegment:
        records = parse_segment(segment, self.options)
        texts = select_documents(records)
        results, changed_count = self.encode_documents(texts, segment.file.path)
        tokens: dict[Split, bytearray] = {"training": bytearray(), "report": bytearray(), "scoring": bytearray()}
        for document in results:
            tokens[select_split(document, self.heldout_fraction)] += document
        null_count = records.count(None)
        return EncodedSegment(tokens, len(texts), null_count, len(records) - len(texts) - null_count, changed_count)

    def encode_documents(self, texts: list[str], path: InputPath) -> tuple[list[bytes], int]:
        """Return the tokens of each text, and how many texts cannot be recovered from them."""
        results = self.encoder.encode_documents(texts)
        changes = self.encoder.describe_changes(texts, results)
        if changes and not self.allows_text_loss:
            raise UserError(
                f"{path}: the tokenizer changes {len(changes):,} of {len(texts):,} consecutive documents: "
                f"{next(iter(changes.values()))}; choose a tokenizer that preserves the text, or accept such changes "
                "with --allow-text-loss"
            )
        return results, len(changes)


def encode_segments(
    encoder: SegmentEncoder, segments: Iterable[Segment], process_count: int
) -> Generator[tuple[Segment, EncodedSegment], None, None]:
    """Yield each segment with its result, in the order of segments."""
    tasks = _group_segments(segments)
    first_tasks = list(islice(tasks, process_count))  # A small corpus starts fewer processes.
    if len(first_tasks) <= 1:
        for task in chain(first_tasks, tasks):
            yield from zip(task, map(encoder.encode_segment, task), strict=True)
        return
    pool = ProcessPoolExecutor(len(first_tasks), multiprocessing.get_context("spawn"), _start_process, (encoder,))
    pending: deque[tuple[list[Segment], Future[list[EncodedSegment]]]] = deque()
    try:
        for next_task in chain(first_tasks, tasks, [None]):
            if next_task:
                pending.append((next_task, pool.submit(_encode_task, next_task)))
            while len(pending) > (QUEUED_TASKS_PER_PROCESS * process_count if next_task else 0):
                task, future = pending.popleft()
                yield from zip(task, future.result(), strict=True)
    except BrokenExecutor as error:
        raise UserError(f"a tokenizer process was killed; if memory ran out, lower --jobs={process_count}") from error
    finally:
        pool.shutdown(cancel_futures=True)


def _group_segments(segments: Iterable[Segment]) -> Iterator[list[Segment]]:
    task: list[Segment] = []
    character_count = 0
    for segment in segments:
        task.append(segment)
        character_count += segment.character_count
        if character_count >= documents.SEGMENT_LENGTH or len(task) == MAX_TASK_SEGMENT_COUNT:
            yield task
            task, character_count = [], 0
    if task:
        yield task


def _start_process(encoder: SegmentEncoder) -> None:
    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    SegmentEncoder.process_instance = encoder
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    threading.Thread(target=exit_with_parent, daemon=True).start()


def _encode_task(task: list[Segment]) -> list[EncodedSegment]:
    return list(map(SegmentEncoder.process_instance.encode_segment, task))
