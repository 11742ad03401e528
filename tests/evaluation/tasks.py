"""One local task of each request type of lm-evaluation-harness."""

import json
import random

WORDS = ["import", "self", "return", "class", "value", "def", "None", "for", "in", "if", "not", "é", "語"]
TASKS = {
    "local_choice": {
        "output_type": "multiple_choice",
        "doc_to_text": "question",
        "doc_to_choice": "choices",
        "doc_to_target": "label",
        "metric_list": [{"metric": "acc"}, {"metric": "acc_norm"}],
    },
    "local_word": {
        "output_type": "loglikelihood",
        "doc_to_text": "question",
        "doc_to_target": " {{answer}}",
        "metric_list": [{"metric": "perplexity"}, {"metric": "acc"}],
    },
    "local_rolling": {
        "output_type": "loglikelihood_rolling",
        "doc_to_text": "",
        "doc_to_target": "question",
        "metric_list": [{"metric": "bits_per_byte"}],
    },
    "local_generation": {
        "output_type": "generate_until",
        "doc_to_text": "question",
        "doc_to_target": "answer",
        "generation_kwargs": {"until": ["e"], "max_gen_toks": 6, "do_sample": False},
        "metric_list": [{"metric": "exact_match"}],
    },
}


def write_tasks(directory, document_count=12):
    """Some questions exceed the sequence length of `tiny`."""
    generator = random.Random(0)
    directory.mkdir()
    with (directory / "documents.jsonl").open("w") as file:
        for _ in range(document_count):
            choices, question = (
                generator.sample(WORDS, 4),
                " ".join(generator.choices(WORDS, k=generator.randint(1, 80))),
            )
            print(json.dumps({"question": question, "choices": choices, "label": 1, "answer": choices[1]}), file=file)
    options = {"data_files": {"test": str(directory / "documents.jsonl")}, "cache_dir": str(directory / "cache")}
    for name, values in TASKS.items():
        task = {"task": name, "dataset_path": "json", "dataset_kwargs": options, "test_split": "test", **values}
        (directory / f"{name}.yaml").write_text(json.dumps(task))
    return directory
